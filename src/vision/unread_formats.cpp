#include "vision/unread_formats.h"

#include <algorithm>
#include <array>
#include <utility>

namespace mosaic::vision {
namespace {

using namespace std::string_view_literals;

// Some of these would pass for a TIFF or HEIC.
constexpr auto kSignatures = std::to_array<std::pair<FileSignature, std::string_view>>({
    {{0, "%PDF"}, "a PDF document"},
    {{0, "%!PS"}, "a PostScript document"},
    {{0, "\xC5\xD0\xD3\xC6"}, "a PostScript document"},
    {{0, "8BPS"}, "a Photoshop document"},
    {{0, "gimp xcf"}, "a GIMP document"},
    {{0, "AT&TFORM"}, "a DjVu document"},
    {{0, "II*\0\x10\0\0\0CR"sv}, kCameraRaw},
    {{4, "ftypcrx "}, kCameraRaw},
    {{6, "HEAPCCDR"}, kCameraRaw},
    {{0, "FUJIFILMCCD-RAW"}, kCameraRaw},
    {{0, "IIRO"}, kCameraRaw},
    {{0, "IIRS\x08\0"sv}, kCameraRaw},
    {{0, "MMOR\0"sv}, kCameraRaw},
    {{0, "IIU\0"sv}, kCameraRaw},
    {{0, "FOVb"}, kCameraRaw},
    {{0, "\0MRM"sv}, kCameraRaw},
});

constexpr auto kEndings = std::to_array<std::string_view>(
    {".3fr", ".afphoto", ".ai",  ".arw", ".cr2",  ".cr3", ".crw",  ".dcm", ".dcr", ".dds", ".djvu",
     ".dng", ".dpx",     ".eps", ".erf", ".exr",  ".fff", ".fits", ".hdr", ".iiq", ".jxr", ".kdc",
     ".kra", ".mef",     ".mos", ".mrw", ".nef",  ".nrw", ".ora",  ".orf", ".pbm", ".pcd", ".pct",
     ".pcx", ".pdf",     ".pef", ".pgm", ".pict", ".pnm", ".ppm",  ".psb", ".psd", ".qoi", ".raf",
     ".raw", ".rw2",     ".rwl", ".sid", ".sr2",  ".srf", ".srw",  ".svg", ".tga", ".x3f", ".xcf"});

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
