"""The order of the items of an `each` with `after`."""


def in_order(needs: dict[str, list[str]]) -> list[str] | None:
    """Those that an item names, and that haven't come yet, go just before it. None for a cycle or an unknown name."""
    order: list[str] = []

    def place(name: str, waiting: list[str]) -> bool:
        if name in order:
            return True
        if name in waiting or name not in needs or not all(place(other, [*waiting, name]) for other in needs[name]):
            return False
        order.append(name)
        return True

    return order if all(place(name, []) for name in needs) else None
