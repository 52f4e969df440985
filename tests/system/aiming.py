"""For tests whose faults must strike at a moment that no test can hit every time."""

from functools import wraps

from .faults import heal
from .marks import SetUpFailed
from .peers import kill, running

TRIES = 5


class Missed(SetUpFailed):
    pass


def aim(has_hit, what):
    """Only for what the faults have done. Whatever could also be a broken promise is for an `assert`."""
    if not has_hit:
        raise Missed(what)


def until_it_hits(test):
    """Begins the test again with new peers if it misses its aim, and fails if it always does."""

    @wraps(test)
    def trying(site, **parameters):
        for _ in range(TRIES - 1):
            try:
                return test(site, **parameters)
            except Missed as miss:
                print("missed:", miss)
            kill(running(site.peers))
            heal()
        return test(site, **parameters)

    return trying
