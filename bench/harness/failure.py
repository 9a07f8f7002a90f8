"""How a row fails."""


class Failure(Exception):
    """A run went wrong or gave a wrong answer, so the row has no figures."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise Failure(message)
