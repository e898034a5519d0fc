from benchmarks.zoo.command import zoo

if __name__ == "__main__":
    zoo()
