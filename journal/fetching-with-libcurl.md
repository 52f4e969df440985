# Fetching with libcurl

## The problem

The command [ran the `curl` program](pictures-from-the-web.md), and parsed URLs and heads itself. Eight bugs came of that. In the worst, a server
[got the user's files](bugs/web-server-reads-a-local-file.md). We had taken a program for the simpler interface, but its arguments are a language, it reads
`.curlrc`, and everyone can see its command line.

## Options

| option | |
| --- | --- |
| Keep the program, with `-q` and `--config -` | That is another language to quote for, and heads and URLs would still have two parsers. |
| Link libcurl | Each search and each peer would load its 30 libraries, and `mosaic` would no longer run on a bare Debian. |
| A program of our own that links it | A fourth file to install, and a protocol to it. |
| **Load it at the first URL** | Chosen. The package must name `libcurl4` itself. |

Only the last was built.

## What stays ours

libcurl resolves each redirect's address, but the loop is ours. Its socket callback could [guard private hosts](fetching-safely.md), but behind a proxy it sees only
the proxy. And an `ETag` must go to one address of the chain, while libcurl sends a header to all.

The library has no retries, so `pacing.cpp` has them.

Requests say `Accept-Encoding: identity`, since pictures are compressed already. What comes compressed all the same is decoded.
