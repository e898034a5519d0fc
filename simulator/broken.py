"""How a checker says that a promise did not hold."""


class Broken(Exception):
    """The message starts with the promise's name."""


def require(holds: object, message: str) -> None:
    if not holds:
        raise Broken(message)
