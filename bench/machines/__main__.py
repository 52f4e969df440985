import sys

from machines.options import parse_options
from machines.trial import Trial, run_to_the_end

sys.exit(run_to_the_end(lambda: Trial(parse_options())))
