"""What a peer's refusals raise."""


class MosaicError(Exception):
    """The peer refused. `code` is the interface's error code, such as "no_features"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code

    def __reduce__(self) -> tuple[object, ...]:
        """A pool of processes pickles it, and would build it again from the message alone."""
        return type(self), (self.code, str(self)), self.__dict__


class Busy(MosaicError):
    """The network stayed busy for as long as the client was patient. A write may still take effect."""


class Removed(MosaicError):
    """A publish with `unless_removed` would have brought back what you removed or replaced. Nothing has changed."""


class NotFoundAgain(MosaicError):
    """`not_found`, after a try that was answered `busy` and may have taken effect."""
