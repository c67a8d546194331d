"""Pure functions from a history to the violations in it."""

from ..history import History
from .availability import check_availability
from .coverage import check_coverage
from .records import check_records
from .releases import check_releases
from .reports import check_reports
from .secrecy import check_secrecy
from .violation import Violation


def check_history(history: History) -> list[Violation]:
    checkers = (
        check_records,
        check_availability,
        check_secrecy,
        check_releases,
        check_reports,
        check_coverage,
    )
    return [violation for checker in checkers for violation in checker(history)]
