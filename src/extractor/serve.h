#pragma once

#include "extractor/decoders.h"

namespace mosaic::extractor {

// Answers the requests that come over the socket until it closes, and returns the exit code. Each picture is read by a
// new child. This process sees neither pictures nor answers, so no child inherits anything of an earlier one.
int serve(int socket, Decoders decoders);

}  // namespace mosaic::extractor
