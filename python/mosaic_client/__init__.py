"""Publish and search images through one Mosaic peer. See docs/python.md."""

from __future__ import annotations

import http.client
import io
import ipaddress
import json
import os
import socket
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, TypeAlias
from urllib.parse import quote, urlencode, urlsplit

import numpy as np
from numpy.typing import NDArray

__all__ = ["Answer", "Busy", "Client", "Image", "Listing", "MosaicError", "Removal", "Result"]

Image: TypeAlias = str | os.PathLike[str] | bytes | NDArray[Any]
"""The path or the bytes of a picture or a .npy file, or SIFT descriptors in an array of shape (n, 128)."""

_Parameters: TypeAlias = Mapping[str, object]


class MosaicError(Exception):
    """The peer refused. `code` is the interface's error code, such as "no_features"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Busy(MosaicError):
    """The network stayed busy for as long as the client was patient. A write may still take effect."""


@dataclass(frozen=True)
class Listing:
    id: str
    name: str
    title: str
    url: str
    rights: str
    publisher: str


@dataclass(frozen=True)
class Result:
    id: str
    score: float
    match: Literal["identical", "copy", "similar"]
    listings: list[Listing]


@dataclass(frozen=True)
class Answer:
    results: list[Result]
    partial: bool
    """If true, some of the network did not answer, and a result may be missing."""
    coverage: float


@dataclass(frozen=True)
class Removal:
    removed: int
    other_listings: int


def _listing(fields: Mapping[str, str]) -> Listing:
    return Listing(**{name: fields[name] for name in Listing.__annotations__})


def _listings_of(image: Mapping[str, Any]) -> list[Listing]:
    return [_listing({"id": image["id"], **listing}) for listing in image["listings"]]


def _listing_parameters(
    name: str | None, title: str | None, url: str | None, rights: str | None, thumbnail: bool | None
) -> _Parameters:
    return {"name": name, "title": title, "url": url, "rights": rights, "thumbnail": thumbnail}


def _bytes_of(image: Image) -> bytes:
    if isinstance(image, bytes):
        return image
    if isinstance(image, np.ndarray):
        file = io.BytesIO()
        np.save(file, image if image.dtype == np.uint8 else image.astype(np.float32))
        return file.getvalue()
    return Path(image).read_bytes()


def _leads_to_this_machine(connection: socket.socket) -> bool:
    """Judges the connection itself, since a name may have several addresses, and others later."""
    host, port = connection.getpeername()[:2]
    if host == connection.getsockname()[0] or ipaddress.ip_address(host).is_loopback:
        return True
    # An interface's second IPv4 address is reached from its first. With net.ipv4.ip_nonlocal_bind any address can be
    # bound, but there is still a route only from the machine's own. Nothing is sent.
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        try:
            probe.bind((host, 0))
            probe.connect((host, port))
        except OSError:
            return False
    return True


def _users_own_token() -> str:
    file = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config") / "mosaic/token"
    return file.read_text().strip() if file.exists() else ""


class Client:
    """Safe to share between threads. Raises OSError if the peer cannot be reached."""

    def __init__(self, url: str | None = None, token: str | None = None, patience_s: float = 60) -> None:
        """The defaults are those of the `mosaic` commands. `busy` is tried again for `patience_s`."""
        url = url or os.environ.get("MOSAIC_PEER") or "http://127.0.0.1:7101"
        self._url = urlsplit(url)
        if self._url.scheme not in ("http", "https") or not self._url.hostname:
            raise ValueError(f"{url!r} is not a peer's URL, such as http://127.0.0.1:7101")
        self._given_token = (os.environ.get("MOSAIC_TOKEN") or None) if token is None else token
        self._patience_s = patience_s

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
    ) -> str:
        """Returns the id once the image is saved. A file's name defaults to the last part of its path.

        A text that is None keeps its value, and "" clears it. `thumbnail=False` withdraws the listing's thumbnail
        until a publish says `thumbnail=True`.
        """
        if name is None and isinstance(image, str | os.PathLike):
            name = Path(image).name
        parameters: _Parameters = {**_listing_parameters(name, title, url, rights, thumbnail), "replace": replace}
        return str(self._call("POST", "/v1/images", parameters, _bytes_of(image))["id"])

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
        self._call("PATCH", f"/v1/images/{quote(image_id, safe='')}", parameters)

    def search(
        self,
        image: Image,
        *,
        k: int = 10,
        min_score: float | None = None,
        deadline_ms: int | None = None,
        exhaustive: bool = False,
    ) -> Answer:
        parameters = {"k": k, "min_score": min_score, "deadline_ms": deadline_ms, "exhaustive": exhaustive}
        answer = self._call("POST", "/v1/search", parameters, _bytes_of(image))
        results = [
            Result(found["id"], found["score"], found["match"], _listings_of(found)) for found in answer["results"]
        ]
        return Answer(results, answer["partial"], answer["coverage"])

    def get(self, image_id: str) -> list[Listing]:
        """Every publisher's listings of the image. Raises MosaicError with "not_found" if it has none."""
        return _listings_of(self._call("GET", f"/v1/images/{quote(image_id, safe='')}", {}))

    def remove(self, image_id: str) -> Removal:
        answer = self._call("DELETE", f"/v1/images/{quote(image_id, safe='')}", {})
        return Removal(answer["removed"], answer["other_listings"])

    def remove_named(self, name: str) -> Removal:
        answer = self._call("DELETE", "/v1/listings", {"name": name})
        return Removal(answer["removed"], answer["other_listings"])

    def listings(self) -> Iterator[Listing]:
        """All that the peer's publisher has listed, in no particular order."""
        after = None
        while after != "":
            page = self._call("GET", "/v1/listings", {"after": after})
            yield from (_listing({"publisher": page["publisher"], **listing}) for listing in page["listings"])
            after = page["next"]

    def status(self) -> dict[str, Any]:
        return self._call("GET", "/v1/status", {})

    def _call(self, method: str, path: str, parameters: _Parameters, body: bytes = b"") -> dict[str, Any]:
        given = {name: value for name, value in parameters.items() if value is not None}
        texts = {name: str(value).lower() if isinstance(value, bool) else value for name, value in given.items()}
        query = urlencode(texts, quote_via=quote)
        deadline = time.monotonic() + self._patience_s
        while True:
            answer, retry_after_s = self._send(method, f"{path}?{query}" if query else path, body)
            if "error" not in answer:
                return answer
            if answer["error"] != "busy":
                raise MosaicError(answer["error"], answer["message"])
            if time.monotonic() + retry_after_s > deadline:
                raise Busy(answer["error"], answer["message"])
            time.sleep(retry_after_s)

    def _token_for(self, connection: socket.socket) -> str:
        """The user's own token goes to no other machine, which could use it here."""
        if self._given_token is not None:
            return self._given_token
        return _users_own_token() if _leads_to_this_machine(connection) else ""

    def _send(self, method: str, target: str, body: bytes) -> tuple[dict[str, Any], float]:
        kind = http.client.HTTPSConnection if self._url.scheme == "https" else http.client.HTTPConnection
        connection = kind(self._url.netloc, timeout=120)
        try:
            connection.connect()
            # The peer tells pictures from arrays by their content.
            headers = {
                "Content-Type": "application/octet-stream",
                "Authorization": f"Bearer {self._token_for(connection.sock)}",
            }
            connection.request(method, self._url.path.rstrip("/") + target, body, headers)
            response = connection.getresponse()
            return json.load(response), float(response.getheader("Retry-After", "1"))
        finally:
            connection.close()
