// TIFF. libtiff says what each directory and channel is for, and libvips streams the pixels.
#include <fmt/format.h>
#include <tiffio.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "extractor/formats/formats.h"
#include "extractor/formats/libvips.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;

constexpr uint16_t kPhotometricLinearRaw = 34892;

// Where libvips finds a directory.
struct Place {
  int page = 0;
  int subifd = -1;
};

struct Directory {
  Place place;
  uint64_t offset = 0;
  Shape shape;
  // A preview, a level of a pyramid or a mask.
  bool is_auxiliary = false;
  bool is_tiled = false;
  bool is_raw = false;
};

// The codecs for JPEG and fax make up what is missing, and only warn. libvips opens the file, so the handler
// has no context of ours.
std::atomic<bool> codec_met_damage = false;

void note_damage(thandle_t /*file*/, const char* module, const char* format, va_list arguments) {
  std::array<char, 200> buffer{};
  std::vsnprintf(buffer.data(), buffer.size(), format, arguments);
  const std::string_view words = buffer.data();
  const auto says = [&](std::string_view phrase) { return words.find(phrase) != std::string_view::npos; };
  const bool is_fax = module != nullptr && std::string_view(module).starts_with("Fax");
  if (says("Corrupt JPEG data") || (is_fax && says("Premature"))) {
    codec_met_damage = true;
  }
}

// libtiff passes over a directory or a tag that lies beyond the end of the file, so this notes any read there.
struct Cursor {
  std::string_view file;
  uint64_t position = 0;
  bool passed_the_end = false;

  static tmsize_t read(thandle_t handle, void* buffer, tmsize_t wanted) {
    auto& cursor = *static_cast<Cursor*>(handle);
    const size_t count =
        cursor.file.copy(static_cast<char*>(buffer), wanted, std::min(cursor.position, cursor.file.size()));
    cursor.position += count;
    cursor.passed_the_end |= std::cmp_less(count, wanted);
    return static_cast<tmsize_t>(count);
  }

  static toff_t seek(thandle_t handle, toff_t offset, int whence) {
    auto& cursor = *static_cast<Cursor*>(handle);
    cursor.position = offset + (whence == SEEK_SET ? 0 : (whence == SEEK_CUR ? cursor.position : cursor.file.size()));
    return cursor.position;
  }

  static toff_t size(thandle_t handle) { return static_cast<Cursor*>(handle)->file.size(); }
};

class Tiff {
 public:
  explicit Tiff(std::string_view file) : cursor_{file} {
    tiff_.reset(TIFFClientOpen(
        "picture", "rm", &cursor_, Cursor::read, Cursor::read, Cursor::seek, [](thandle_t) { return 0; }, Cursor::size,
        nullptr, nullptr));
    require(tiff_ != nullptr);
  }
  Tiff(const Tiff&) = delete;
  Tiff& operator=(const Tiff&) = delete;

  // In the file's order, each followed by its subdirectories. Throws Refused if a page may be missing from them.
  std::vector<Directory> directories() {
    std::vector<Directory> found;
    std::vector<std::vector<uint64_t>> children;
    for (;;) {
      found.push_back(describe({.page = static_cast<int>(found.size())}));
      uint16_t count = 0;
      uint64_t* offsets = nullptr;
      TIFFGetField(tiff_.get(), TIFFTAG_SUBIFD, &count, &offsets);
      children.emplace_back(offsets, offsets + count);
      if (TIFFLastDirectory(tiff_.get()) != 0) {
        break;
      }
      require(TIFFReadDirectory(tiff_.get()) != 0);
    }
    std::vector<Directory> all;
    for (const Directory& parent : found) {
      all.push_back(parent);
      for (int subifd = 0; const uint64_t offset : children[parent.place.page]) {
        const bool is_read = TIFFSetSubDirectory(tiff_.get(), offset) != 0;
        // Below a page lie only its previews and levels.
        require(is_read || !parent.is_auxiliary);
        if (is_read) {
          all.push_back(describe({.page = parent.place.page, .subifd = subifd}));
        }
        ++subifd;
      }
    }
    return all;
  }

  // The rest is about this directory.
  void select(const Directory& directory) { require(TIFFSetSubDirectory(tiff_.get(), directory.offset) != 0); }

  template <typename T = uint16_t>
  T field(uint32_t tag) const {
    T value{};
    TIFFGetFieldDefaulted(tiff_.get(), tag, &value);
    return value;
  }

  bool libvips_can_read() const {
    const uint16_t compression = field(TIFFTAG_COMPRESSION);
    const bool in_planes = field(TIFFTAG_PLANARCONFIG) == PLANARCONFIG_SEPARATE;
    const bool is_ycc = field(TIFFTAG_PHOTOMETRIC) == PHOTOMETRIC_YCBCR;
    return compression != COMPRESSION_OJPEG && !(in_planes && TIFFIsTiled(tiff_.get()) != 0) &&
           !(is_ycc && (in_planes || compression != COMPRESSION_JPEG));
  }

  // libvips takes the first extra channel for alpha, but it may as well be a saved selection, an ink or infrared.
  VImage without_other_channels(const VImage& stored) const {
    uint16_t count = 0;
    uint16_t* kinds = nullptr;
    // Where the tag is missing, viewers do as libvips does.
    TIFFGetField(tiff_.get(), TIFFTAG_EXTRASAMPLES, &count, &kinds);
    const int colours = stored.bands() - count;
    if (count == 0 || colours < 1 || stored.coding() != VIPS_CODING_NONE) {
      return stored;
    }
    const std::span extras(kinds, count);
    const auto alpha = std::ranges::find_if(extras, [](uint16_t kind) { return kind != EXTRASAMPLE_UNSPECIFIED; });
    const VImage shown = stored.extract_band(0, VImage::option()->set("n", colours));
    return alpha == extras.end() ? shown : shown.bandjoin(stored[colours + static_cast<int>(alpha - extras.begin())]);
  }

  // The whole page in memory, by libtiff's own conversions.
  VImage read_whole(const Shape& shape, cv::Mat& rgba) const {
    const uint16_t orientation = field(TIFFTAG_ORIENTATION);
    if (std::array<char, 1024> reason{}; TIFFRGBAImageOK(tiff_.get(), reason.data()) == 0) {
      throw Refused::rare("a rare kind of TIFF");
    }
    rgba.create(static_cast<int>(shape.height), static_cast<int>(shape.width), CV_8UC4);
    if (TIFFReadRGBAImageOriented(tiff_.get(), rgba.cols, rgba.rows, rgba.ptr<uint32_t>(), orientation, 1) == 0) {
      throw Refused::damaged();
    }
    VImage stored = view_of(rgba.data, rgba.cols, rgba.rows, 4).unpremultiply().cast(VIPS_FORMAT_UCHAR).copy();
    stored.set(VIPS_META_ORIENTATION, orientation);
    uint32_t size = 0;
    const char* profile = nullptr;
    TIFFGetField(tiff_.get(), TIFFTAG_ICCPROFILE, &size, &profile);
    set_profile(stored, {profile, size});
    return stored;
  }

 private:
  void require(bool is_read) const {
    if (cursor_.passed_the_end) {
      throw Refused::cut_off();
    }
    if (!is_read) {
      throw Refused::damaged();
    }
  }

  // A fax has pixels twice as high as wide. Resolutions that differ by very little or very much are mistakes.
  double pixel_aspect() const {
    const double aspect = field<float>(TIFFTAG_XRESOLUTION) / field<float>(TIFFTAG_YRESOLUTION);
    const double stretch = std::max(aspect, 1 / aspect);
    return stretch > 1.05 && stretch < 4.5 ? aspect : 1;
  }

  Directory describe(Place place) const {
    const uint16_t photometric = field(TIFFTAG_PHOTOMETRIC);
    return {.place = place,
            .offset = TIFFCurrentDirOffset(tiff_.get()),
            .shape = {.width = field<uint32_t>(TIFFTAG_IMAGEWIDTH),
                      .height = field<uint32_t>(TIFFTAG_IMAGELENGTH),
                      .pixel_aspect = pixel_aspect()},
            .is_auxiliary = (field<uint32_t>(TIFFTAG_SUBFILETYPE) & (FILETYPE_REDUCEDIMAGE | FILETYPE_MASK)) != 0,
            .is_tiled = TIFFIsTiled(tiff_.get()) != 0,
            .is_raw = photometric == PHOTOMETRIC_CFA || photometric == kPhotometricLinearRaw};
  }

  Cursor cursor_;
  std::unique_ptr<TIFF, decltype(&TIFFClose)> tiff_{nullptr, TIFFClose};
};

// The smallest level of the page's pyramid that is large enough. Levels follow their page, and unlike previews they
// are tiled.
const Directory& level_to_read(std::span<const Directory> from_page, double pixels) {
  constexpr int64_t kRoundingPixels = 5;
  const Shape& full = from_page.front().shape;
  size_t level = 0;
  for (; level + 1 < from_page.size() && full.pixel_aspect == 1; ++level) {
    const Directory& next = from_page[level + 1];
    if (!next.is_auxiliary || !next.is_tiled ||
        std::abs(next.shape.width - (full.width >> (level + 1))) > kRoundingPixels ||
        std::abs(next.shape.height - (full.height >> (level + 1))) > kRoundingPixels ||
        std::max(next.shape.width, next.shape.height) < full.working_side(pixels)) {
      break;
    }
  }
  return from_page[level];
}

void require_readable(const Tiff& tiff) {
  const uint16_t bits = tiff.field(TIFFTAG_BITSPERSAMPLE);
  if (!std::has_single_bit(bits) || bits > 32 || (bits < 8 && tiff.field(TIFFTAG_PHOTOMETRIC) == PHOTOMETRIC_RGB)) {
    throw Refused::rare(fmt::format("a TIFF with {} bits for each colour", bits));
  }
}

}  // namespace

Picture read_tiff(std::string_view file, Wish wish) {
  Tiff tiff(file);
  const std::vector<Directory> directories = tiff.directories();
  if (std::ranges::any_of(directories, &Directory::is_raw)) {
    throw Refused::rare("a camera's raw file");
  }
  std::vector<size_t> pages;
  for (size_t position = 0; position < directories.size(); ++position) {
    const Directory& directory = directories[position];
    // A subdirectory is a page only where its parent is the preview.
    if (!directory.is_auxiliary && (pages.empty() || directories[pages.back()].place.page != directory.place.page)) {
      pages.push_back(position);
    }
  }
  if (pages.empty()) {
    pages.push_back(0);
  }
  require_page(wish.page, pages.size());
  const Shape& shape = directories[pages[wish.page]].shape;
  shape.require_within_limits();
  const Directory& level = level_to_read(std::span(directories).subspan(pages[wish.page]), wish.pixels);
  tiff.select(level);
  require_readable(tiff);

  codec_met_damage = false;
  TIFFSetWarningHandlerExt(note_damage);
  cv::Mat whole;
  const VImage stored =
      tiff.libvips_can_read()
          ? tiff.without_other_channels(VImage::tiffload_source(
                source_of(file), strictly()->set("page", level.place.page)->set("subifd", level.place.subifd)))
          : tiff.read_whole(level.shape, whole);
  Picture picture = to_picture(stored, shape, wish.pixels);
  if (codec_met_damage) {
    throw Refused::damaged();
  }
  picture.pages = pages.size();
  return picture;
}

}  // namespace mosaic::extractor
