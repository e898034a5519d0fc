"""The command of `skerry.lab.simulate`."""

from skerry.lab.simulate.sweep import main

if __name__ == "__main__":
    main()
