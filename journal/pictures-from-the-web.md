# Pictures from the web

## The problem

A museum's pictures are usually behind a web server, and no command took a URL. Six lines of Python could feed a IIIF manifest, but fetched everything
each night, and brought back what had been removed.

## Who fetches

| option | |
| --- | --- |
| our own HTTP client | It knows no redirects, proxies, IPv6 or retries, and would have to learn them all. |
| libcurl | Peers and commands are one program, so each peer would load it and its libraries, and each command would start later. |
| **the `curl` program** | One process for each picture, which matters little beside a download. |

Only the last was built. Redirects are held to HTTP, or a server could make the command publish a local file.

## What is kept

Keeping the pictures would double a collection of terabytes. Keeping only their ids would mean another download whenever the sync needs a look, or mends a listing.
So the cache keeps the features, which the sync reads like any file. A document of several pages is kept whole, since a file of features holds one image.

A conditional `GET` tells whether it has changed. `HEAD` would need a second request for each change, and signed addresses often refuse it.

## Names

The last part of an address is no name: in IIIF nearly all end in `default.jpg`. The whole address is unique, and lets `mosaic list --csv` be published again.
But names are public, and a query may be a signature. Dropping it would give all of `image?id=N` one name, so its hash stands in its place.
The price is that such a row of `list --csv` cannot be fetched.

## Deleting

A missing file can be seen to be missing. A missing URL is only a row that is not there, and may be a mistyped one, or lie in a part of the collection
that did not load. So any bad row or document stops all [deleting](deleting-in-a-sync.md) of URLs.
