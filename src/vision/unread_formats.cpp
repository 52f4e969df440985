#include "vision/unread_formats.h"

#include <algorithm>
#include <array>
#include <utility>

namespace mosaic::vision {
namespace {

constexpr auto kSignatures = std::to_array<std::pair<FileSignature, std::string_view>>({
    {{0, "%PDF"}, "a PDF document"},
    {{0, "%!PS"}, "a PostScript document"},
    {{0, "\xC5\xD0\xD3\xC6"}, "a PostScript document"},
    {{0, "gimp xcf"}, "a GIMP document"},
    {{0, "AT&TFORM"}, "a DjVu document"},
});

constexpr auto kEndings = std::to_array<std::string_view>(
    {".afphoto", ".ai",  ".dcm", ".dds", ".djvu", ".dpx", ".eps", ".exr", ".fits", ".hdr",
     ".jxr",     ".kra", ".ora", ".pbm", ".pcd",  ".pct", ".pcx", ".pdf", ".pgm",  ".pict",
     ".pnm",     ".ppm", ".qoi", ".raw", ".sid",  ".svg", ".tga", ".xcf"});

}  // namespace

std::optional<std::string_view> unread_format_of(std::string_view start) {
  for (const auto& [signature, name] : kSignatures) {
    if (signature.is_in(start)) {
      return name;
    }
  }
  return std::nullopt;
}

bool is_ending_of_unread_format(std::string_view ending) { return std::ranges::count(kEndings, ending) > 0; }

}  // namespace mosaic::vision
