from skerry.learning.simulate.sweep import main

if __name__ == "__main__":
    main()
