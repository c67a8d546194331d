"""The seeded order of faults and of clients' actions."""

from collections.abc import Iterator
from random import Random


def generate_permutations(random: Random, items: list[str]) -> Iterator[str]:
    """Yields all of `items` in a random order, repeatedly, so that a short run omits few."""
    while True:
        yield from random.sample(items, len(items))
