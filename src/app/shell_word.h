// For advice that the user may paste into a shell.
#pragma once

#include <string>
#include <string_view>

namespace mosaic::app {

// One word that a shell reads as just this text. It has no control characters.
std::string shell_word(std::string_view text);

}  // namespace mosaic::app
