"""Expected failures, which pass only while the bug that they name still shows."""

import functools
from collections.abc import Callable
from typing import Any


class BrokenPromise(AssertionError):
    pass


def promise(holds: object, what: str) -> None:
    """Checks what a test is about. Anything else that fails is a broken set-up."""
    if not holds:
        raise BrokenPromise(what)


def known_bug(name: str) -> Callable[[Callable[[Any], None]], Callable[[Any], None]]:
    """The test must break a `promise`. The bug is described in journal/bugs/NAME.md."""

    def expect_failure(test: Callable[[Any], None]) -> Callable[[Any], None]:
        @functools.wraps(test)
        def run(case: Any) -> None:
            try:
                test(case)
            except BrokenPromise as broken:
                print(f"Expected failure, {name}: {broken}")
            else:
                case.fail(f"{name} no longer shows. Make this an ordinary test, and take it off the known issues.")

        return run

    return expect_failure
