# A quicker build

## The problem

A clean build of the programs and tests took over 40 core-minutes, and every checkout paid that. Most of it went on parsing the same library headers.

## What we chose

| change | 36 random source files, CPU seconds |
| --- | --- |
| before | 191 |
| fmt is compiled once, in `runtime/fmt_library.cpp`. Debian has no archive of it | 145 |
| and each large target precompiles the library headers | 94 |

ccache then shares objects between checkouts. That took three tries:

| it missed, since | cure |
| --- | --- |
| the profile was named by an absolute path | It is named from the build folder |
| a precompiled header contains its checkout's path | An empty checksum file stands for it. The headers that a source includes are still compared |
| CMake names the header again, in an option that ccache leaves absolute. Telling ccache to ignore the option did not reach it | Only the precompiled file is named |

On 32 quiet cores, one clean `make` of b25cd20a took 100 s and 27.6 core-minutes, and one of ad6085a2 took 129 s and 49.6. **The target of 25 is missed.**

A source that forgets an `#include` of one of those headers now compiles all the same.
