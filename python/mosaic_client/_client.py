from __future__ import annotations

import io
import os
import re
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime
from functools import cached_property
from pathlib import Path
from typing import Any, Literal, TypeAlias
from urllib.parse import quote

import numpy as np
from numpy.typing import NDArray

from ._answers import (
    Answer,
    Audit,
    Copies,
    Listing,
    Profile,
    Removal,
    listing_of,
    listings_of,
    profile_of,
    removal_of,
    results_of,
)
from ._connection import Connection, Parameters
from ._errors import Busy, MosaicError, NotFoundAgain, Removed

Image: TypeAlias = str | os.PathLike[str] | bytes | NDArray[Any]
"""The path or the bytes of a picture or a .npy file, or SIFT descriptors in an array of shape (n, 128)."""

_SEARCHES_AT_A_TIME = 8


def _listing_parameters(
    name: str | None, title: str | None, url: str | None, rights: str | None, thumbnail: bool | None
) -> Parameters:
    return {"name": name, "title": title, "url": url, "rights": rights, "thumbnail": thumbnail}


def _bytes_of(image: Image) -> bytes:
    if isinstance(image, bytes):
        return image
    if isinstance(image, np.ndarray):
        file = io.BytesIO()
        np.save(file, image if image.dtype == np.uint8 else image.astype(np.float32))
        return file.getvalue()
    return Path(image).read_bytes()


def _path_of(image_id: str) -> str:
    return f"/v1/images/{quote(image_id, safe='')}"


def _is_id(image: Image) -> bool:
    return isinstance(image, str) and bool(re.fullmatch("[0-9a-fA-F]{32}", image)) and not Path(image).exists()


def _text_of_date(since: date | str | None) -> str | None:
    if isinstance(since, datetime) and since.tzinfo is None:
        since = since.astimezone()
    return since.isoformat() if isinstance(since, date) else since


class Client:
    """Safe to share between threads. Raises OSError if the peer cannot be reached."""

    def __init__(self, url: str | None = None, token: str | None = None, patience_s: float = 60) -> None:
        """The defaults are those of the `mosaic` commands. `busy` is tried again for `patience_s`."""
        self._call = Connection(url, token, patience_s).call

    @cached_property
    def publisher(self) -> str:
        """Your key, as listings have it."""
        return str(self.status()["publisher"])

    def publish(
        self,
        image: Image,
        *,
        name: str | None = None,
        title: str | None = None,
        url: str | None = None,
        rights: str | None = None,
        thumbnail: bool | None = None,
        replace: bool = False,
        unless_removed: bool = False,
        page: int | None = None,
    ) -> str:
        """Returns the id once the image is saved. A file's name defaults to the last part of its path.

        A text that is None keeps its value, and "" clears it. `thumbnail=False` withdraws the listing's thumbnail
        until a publish says `thumbnail=True`. `replace=True` needs a `name`, and removes your other images of it.
        `unless_removed=True` raises Removed where it would bring back what you removed or replaced.
        """
        if replace and name is None:
            raise MosaicError(
                "bad_request", "replace=True needs a name, since unrelated files may have this file's own"
            )
        if name is None and isinstance(image, str | os.PathLike):
            name = Path(image).name
        parameters = dict(_listing_parameters(name, title, url, rights, thumbnail))
        parameters.update(replace=replace, page=page, unless_removed=unless_removed)
        try:
            return str(self._call("POST", "/v1/images", parameters, _bytes_of(image))["id"])
        except MosaicError as error:
            if unless_removed and error.code == "not_found":
                raise Removed(error.code, str(error)) from None
            raise

    def edit(
        self,
        image_id: str,
        *,
        name: str | None = None,
        title: str | None = None,
        url: str | None = None,
        rights: str | None = None,
        thumbnail: bool | None = None,
    ) -> None:
        """Changes the listing of that name as `publish` would. Raises MosaicError with "not_found" if there is none."""
        parameters = _listing_parameters(name, title, url, rights, thumbnail)
        self._call("PATCH", _path_of(image_id), parameters)

    def search(
        self,
        image: Image,
        *,
        k: int = 10,
        related: bool = False,
        min_score: float | None = None,
        deadline_ms: int | None = None,
        exhaustive: bool = False,
        region: tuple[float, float, float, float] | None = None,
        page: int | None = None,
        others_only: bool = False,
        exclude_publisher: str | None = None,
        publisher: str | Iterable[str] | None = None,
        mine: bool = False,
        text: str | None = None,
        rights: str | None = None,
        since: date | str | None = None,
        profiles: bool = False,
    ) -> Answer:
        """`image` may also be a published image's id, unless a file has that name. `region` is as an Area.

        The filters apply before `k`. A day begins in UTC, and a datetime without a zone is local, as in `now()`.
        `profiles=True` waits one more read for those of the first 100 publishers that it finds.
        """
        if others_only and exclude_publisher:
            raise MosaicError("bad_request", "a search can leave out either your listings or another publisher's")
        is_id = _is_id(image)
        parameters = {
            "id": image if is_id else None,
            "k": k,
            "related": related or None,
            "min_score": min_score,
            "deadline_ms": deadline_ms,
            "exhaustive": exhaustive or None,
            "region": None if region is None else ",".join(str(float(part)) for part in region),
            "page": page,
            "exclude_publisher": self.publisher if others_only else exclude_publisher,
            "publisher": publisher if publisher is None or isinstance(publisher, str) else ",".join(publisher),
            "mine": mine or None,
            "text": text,
            "rights": rights,
            "since": _text_of_date(since),
            "profiles": profiles or None,
        }
        answer = self._call("POST", "/v1/search", parameters, b"" if is_id else _bytes_of(image))
        claims = {key: profile_of(fields) for key, fields in answer.get("profiles", {}).items()}
        return Answer(results_of(answer), answer["partial"], answer["coverage"], claims)

    def copies(self, whose: Literal["mine", "others"] | None = None) -> Iterator[Copies]:
        """Searches by each of your images, and yields those that have copies, or whose answer is partial."""

        def copies_of(listing: Listing) -> Copies:
            answer = self._unless_missing(f"{_path_of(listing.id)}/copies", {"whose": whose})
            if answer:
                return Copies(listing, results_of(answer), answer["partial"])
            # It has been removed since the catalogue was read, a recovery has lost it, or a block hides it.
            is_hidden = bool(self._unless_missing(f"{_path_of(listing.id)}/mine", {}).get("listings"))
            return Copies(listing, [], is_hidden or listing.lost)

        images = {listing.id: listing for listing in self.listings()}
        threads = ThreadPoolExecutor(_SEARCHES_AT_A_TIME)
        try:
            yield from (found for found in threads.map(copies_of, images.values()) if found.results or found.partial)
        finally:
            threads.shutdown(cancel_futures=True)

    def get(self, image_id: str) -> list[Listing]:
        """Every publisher's listings of the image, earliest first. Raises MosaicError with "not_found" if none."""
        listings = []
        after: str | None = ""
        while after is not None:
            page = self._call("GET", _path_of(image_id), {"after": after})
            listings += listings_of(page)
            after = page.get("next")
        return sorted(listings, key=lambda listing: listing.published_at.timestamp() if listing.published_at else 0)

    def thumbnail(self, image: str | Listing) -> bytes | None:
        """A JPEG, of that listing or of the image with that id. None if there is none."""
        image_id, whose = (
            (image, {}) if isinstance(image, str) else (image.id, {"publisher": image.publisher, "name": image.name})
        )
        return self._unless_missing(f"{_path_of(image_id)}/thumbnail", whose).get("jpeg")

    def audit(self, image_id: str) -> Audit:
        answer = self._call("GET", f"{_path_of(image_id)}/audit", {})
        return Audit(answer["postings"], answer["min_copies"], answer["min_machines"])

    def remove(self, image_id: str) -> Removal:
        return removal_of(self._call("DELETE", _path_of(image_id), {}))

    def remove_named(self, name: str) -> Removal:
        listed = len(self._call("GET", "/v1/listings", {"name": name})["listings"])
        try:
            return removal_of(self._call("DELETE", "/v1/listings", {"name": name}))
        except NotFoundAgain:
            if not listed:
                raise
            return Removal(listed, 0, at_least=True)

    def listings(self, *, name: str | None = None, publisher: str | None = None) -> Iterator[Listing]:
        """All that you or that `publisher` have listed, or only under that `name`, in no particular order.

        If a recovery has left the catalogue partial for now, it yields what there is and then raises Busy.
        """
        after = None
        is_partial = False
        while after != "":
            page = self._call("GET", "/v1/listings", {"after": after, "name": name, "publisher": publisher})
            yield from (listing_of({"publisher": page["publisher"], **listing}) for listing in page["listings"])
            after = page["next"]
            is_partial |= page.get("partial", False)
        if is_partial:
            raise Busy("busy", "the catalogue is still being mended after a recovery, and may lack listings")

    def profile(self, publisher: str | None = None) -> Profile:
        """Yours, or that publisher's."""
        return profile_of(self._call("GET", "/v1/profile", {"publisher": publisher}))

    def set_profile(self, *, name: str | None = None, url: str | None = None, contact: str | None = None) -> Profile:
        """A text that is None keeps its value, and "" clears it."""
        return profile_of(self._call("PATCH", "/v1/profile", {"name": name, "url": url, "contact": contact}))

    def status(self) -> dict[str, Any]:
        return self._call("GET", "/v1/status", {})

    def _unless_missing(self, path: str, parameters: Parameters) -> dict[str, Any]:
        try:
            return self._call("GET", path, parameters)
        except MosaicError as error:
            if error.code != "not_found":
                raise
            return {}
