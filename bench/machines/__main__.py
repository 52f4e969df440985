import signal
import sys

from machines.meetings import LostTouch
from machines.options import parse_options
from machines.programs import StepFailed, Stopped, raise_stopped
from machines.trial import Abandoned, Trial, say

signal.signal(signal.SIGTERM, raise_stopped)
signal.signal(signal.SIGINT, raise_stopped)
try:
    sys.exit(0 if Trial(parse_options()).run() else 1)
except (Abandoned, LostTouch, StepFailed, Stopped) as ending:
    say(f"ended early: {ending}")
    sys.exit(2)
