// The formats that libvips reads with little help.
#include <algorithm>

#include "extractor/formats/formats.h"
#include "extractor/formats/libvips.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;

uint32_t pages_of(const VImage& image) { return vips_image_get_n_pages(image.get_image()); }

Picture with_pages(Picture picture, uint32_t pages, bool animated) {
  picture.pages = pages;
  picture.animated = animated && pages > 1;
  return picture;
}

Picture whole(const VImage& stored, Wish wish) {
  Shape::of(stored).require_within_limits();
  return to_picture(stored, Shape::of(stored), wish.pixels);
}

}  // namespace

Picture read_gif(std::string_view file, Wish wish) {
  const auto frame = [&](uint32_t number) {
    // A broken frame is only a warning.
    return VImage::gifload_source(source_of(file), VImage::option()
                                                       ->set("access", VIPS_ACCESS_SEQUENTIAL)
                                                       ->set("fail_on", VIPS_FAIL_ON_WARNING)
                                                       ->set("page", static_cast<int>(number)));
  };
  const VImage first = frame(0);
  require_page(wish.page, pages_of(first));
  return with_pages(whole(wish.page == 0 ? first : frame(wish.page), wish), pages_of(first), /*animated=*/true);
}

Picture read_webp(std::string_view file, Wish wish) {
  const VImage header = VImage::webpload_source(source_of(file));
  const Shape shape = Shape::of(header);
  shape.require_within_limits();
  require_page(wish.page, pages_of(header));
  const VImage stored =
      VImage::webpload_source(source_of(file), strictly()
                                                   ->set("page", static_cast<int>(wish.page))
                                                   ->set("scale", 1 / std::max(1.0, shape.surplus(wish.pixels))));
  return with_pages(to_picture(stored, shape, wish.pixels), pages_of(header), /*animated=*/true);
}

// The file's thumbnail is not used, since nothing makes it show the same picture.
Picture read_heif(std::string_view file, Wish wish) {
  add_heif_loader();
  const VImage primary = VImage::heifload_source(source_of(file), strictly());
  require_page(wish.page, pages_of(primary));
  // The primary picture comes first, wherever it lies.
  const int number =
      static_cast<int>(wish.page) - (static_cast<int>(wish.page) <= primary.get_int("heif-primary") ? 1 : 0);
  const VImage stored =
      wish.page == 0 ? primary : VImage::heifload_source(source_of(file), strictly()->set("page", number));
  return with_pages(whole(stored, wish), pages_of(primary), /*animated=*/false);
}

}  // namespace mosaic::extractor
