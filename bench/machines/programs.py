"""The programs that a step runs. None outlives the step, and none is waited for without end."""

import contextlib
import subprocess
import time
from pathlib import Path
from typing import NoReturn, Self

TIME_TO_STOP_S = 4
CHARACTERS_QUOTED = 400


class Stopped(Exception):
    """A signal asked this script to end."""


class StepFailed(Exception):
    pass


def raise_stopped(*_: object) -> NoReturn:
    raise Stopped("it was asked to stop")


class Program:
    def __init__(self, log: Path, command: tuple[object, ...]) -> None:
        self.name = log.stem
        self._log = log
        with log.open("w") as output:
            # Linux shares the cores among sessions. In one session, all generators would get what one peer gets.
            self.process = subprocess.Popen(
                [str(word) for word in command],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )

    def ends_by(self, unix_time: float) -> bool:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(max(0, unix_time - time.time()))
        return self.process.returncode is not None

    def output(self) -> str:
        return self._log.read_text(errors="replace")

    def failure(self) -> StepFailed:
        ending = "took too long" if self.process.returncode is None else f"ended with {self.process.returncode}"
        return StepFailed(f"{self.name} {ending}: {self.output()[-CHARACTERS_QUOTED:].strip()}")

    def succeed_within(self, seconds: float) -> str:
        """Returns its output, or raises StepFailed."""
        if not self.ends_by(time.time() + seconds) or self.process.returncode != 0:
            raise self.failure()
        return self.output()


class Programs:
    """Leaving the `with` block stops those that still run. A generator then saves its report."""

    def __init__(self, log_folder: Path) -> None:
        self._log_folder = log_folder
        self._started: list[Program] = []

    def start(self, name: str, *command: object) -> Program:
        self._started.append(Program(self._log_folder / f"{name}.log", command))
        return self._started[-1]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for program in self._started:
            program.process.terminate()
        deadline = time.time() + TIME_TO_STOP_S
        for program in self._started:
            if not program.ends_by(deadline):
                program.process.kill()
                program.process.wait()
