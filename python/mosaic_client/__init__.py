"""Publish and search images through one Mosaic peer. See docs/python.md."""

from ._answers import Answer, Area, Audit, Copies, Listing, Profile, Removal, Result
from ._client import Client, Image
from ._errors import Busy, MosaicError, Removed

__all__ = [
    "Answer",
    "Area",
    "Audit",
    "Busy",
    "Client",
    "Copies",
    "Image",
    "Listing",
    "MosaicError",
    "Profile",
    "Removal",
    "Removed",
    "Result",
]
