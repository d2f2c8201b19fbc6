"""For tests of what users are owed and do not get yet."""
import pytest


class Owed(Exception):
    """So that no other failure passes for the known one."""


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=Owed, reason=reason)


def expect_owed(found, owed, known):
    """Raises Owed for the known wrong answer, and fails for any other."""
    if found == known:
        raise Owed(f"{found}, where {owed} is owed")
    assert found == owed
