"""What a peer's refusals raise."""


class MosaicError(Exception):
    """The peer refused. `code` is the interface's error code, such as "no_features"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Busy(MosaicError):
    """The network stayed busy for as long as the client was patient. A write may still take effect."""


class Removed(MosaicError):
    """A publish with `unless_removed` would have brought back what you removed or replaced. Nothing has changed."""


class NotFoundAgain(MosaicError):
    """`not_found`, after a try that was answered `busy` and may have taken effect."""
