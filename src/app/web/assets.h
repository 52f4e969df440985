// The web page's files, built into the program.
#pragma once

#include <optional>
#include <string_view>

namespace mosaic::app {

// Send it with every asset. The page loads nothing from elsewhere, runs no inline script, and cannot turn text into
// markup even by mistake.
inline constexpr std::string_view kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

struct Asset {
  std::string_view content_type;
  std::string_view bytes;
};

// The page is at `/`, and its other files under `/web/`.
std::optional<Asset> find_asset(std::string_view path);

}  // namespace mosaic::app
