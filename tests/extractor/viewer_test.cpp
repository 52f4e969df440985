// A file is indexed as a viewer shows it, or refused with the cause.
#include <gtest/gtest.h>
#include <lcms2.h>
#include <openjpeg.h>
#include <tiffio.h>
#include <zlib.h>

#include <cmath>
#include <cstdio>
// This needs the one above.
#include <jpeglib.h>

#include <fstream>
#include <functional>
#include <sstream>

#include "extractor/colour_profile.h"
#include "runtime/bytes.h"
#include "runtime/sanitizers.h"
#include "tests/extractor/pictures.h"

namespace mosaic::extractor {
namespace {

using Kind = vision::Refusal::Kind;
using vips::VImage;
using namespace std::string_literals;

std::string pixels_of(const VImage& picture) {
  size_t size = 0;
  const std::unique_ptr<void, decltype(&g_free)> bytes(picture.write_to_memory(&size), &g_free);
  return {static_cast<const char*>(bytes.get()), size};
}

std::string big_endian(uint32_t number) { return std::string(bytes_of(__builtin_bswap32(number))); }

// What `write` leaves at the path that it is given.
std::string written_by(const std::function<void(const char*)>& write) {
  const std::string path = testing::TempDir() + "mosaic-viewer-test-" + std::to_string(getpid());
  write(path.c_str());
  std::ostringstream content;
  content << std::ifstream(path).rdbuf();
  std::remove(path.c_str());
  return content.str();
}

struct TiffPage {
  VImage pixels;
  // Tags that differ from those of plain RGB.
  std::function<void(TIFF*)> tag = [](TIFF*) {};
};

constexpr int kTileSide = 1216;

// A page of one tile.
void tile(TIFF* tiff) {
  TIFFSetField(tiff, TIFFTAG_TILEWIDTH, kTileSide);
  TIFFSetField(tiff, TIFFTAG_TILELENGTH, kTileSide);
}

std::string tiff_of(const std::vector<TiffPage>& pages) {
  return written_by([&](const char* path) {
    TIFF* tiff = TIFFOpen(path, "w");
    for (const auto& [pixels, tag] : pages) {
      TIFFSetField(tiff, TIFFTAG_IMAGEWIDTH, pixels.width());
      TIFFSetField(tiff, TIFFTAG_IMAGELENGTH, pixels.height());
      TIFFSetField(tiff, TIFFTAG_SAMPLESPERPIXEL, pixels.bands());
      TIFFSetField(tiff, TIFFTAG_BITSPERSAMPLE, static_cast<int>(8 * vips_format_sizeof(pixels.format())));
      TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_RGB);
      TIFFSetField(tiff, TIFFTAG_PLANARCONFIG, PLANARCONFIG_CONTIG);
      tag(tiff);
      uint16_t planar = 0;
      TIFFGetField(tiff, TIFFTAG_PLANARCONFIG, &planar);
      const std::vector<VImage> planes = planar == PLANARCONFIG_SEPARATE ? pixels.bandsplit() : std::vector{pixels};
      for (uint32_t number = 0; const VImage& plane : planes) {
        if (TIFFIsTiled(tiff) != 0) {
          std::string bytes = pixels_of(plane.embed(0, 0, kTileSide, kTileSide));
          TIFFWriteEncodedTile(tiff, number++, bytes.data(), std::ssize(bytes));
        } else {
          std::string bytes = pixels_of(plane);
          TIFFWriteEncodedStrip(tiff, number++, bytes.data(), std::ssize(bytes));
        }
      }
      TIFFWriteDirectory(tiff);
    }
    TIFFClose(tiff);
  });
}

auto tagged(uint32_t tag, int value) {
  return [=](TIFF* tiff) { TIFFSetField(tiff, tag, value); };
}

auto with_extras(std::vector<uint16_t> kinds) {
  return [=](TIFF* tiff) { TIFFSetField(tiff, TIFFTAG_EXTRASAMPLES, static_cast<int>(kinds.size()), kinds.data()); };
}

std::string png_chunk(const std::string& type, const std::string& body) {
  const std::string checked = type + body;
  return big_endian(body.size()) + checked +
         big_endian(crc32_z(0, reinterpret_cast<const Bytef*>(checked.data()), checked.size()));
}

constexpr size_t kPngHeaderBytes = 33;

std::string png_data(const VImage& picture) {
  const std::string pixels = pixels_of(picture);
  const size_t row_bytes = pixels.size() / picture.height();
  std::string rows;
  for (size_t start = 0; start < pixels.size(); start += row_bytes) {
    rows += '\0' + pixels.substr(start, row_bytes);
  }
  size_t size = compressBound(rows.size());
  std::string data(size, '\0');
  compress(reinterpret_cast<Bytef*>(data.data()), &size, reinterpret_cast<const Bytef*>(rows.data()), rows.size());
  return data.substr(0, size);
}

// `still` is only for viewers without animation. Each frame is drawn over the last, at the top left corner.
std::string apng_of(const VImage& still, const std::vector<VImage>& frames) {
  std::string file = saved_as(still, ".png").substr(0, kPngHeaderBytes) +
                     png_chunk("acTL", big_endian(frames.size()) + big_endian(0)) + png_chunk("IDAT", png_data(still));
  for (uint32_t sequence = 0; const VImage& frame : frames) {
    file += png_chunk("fcTL", big_endian(sequence) + big_endian(frame.width()) + big_endian(frame.height()) +
                                  std::string(13, '\0') + '\1');
    file += png_chunk("fdAT", big_endian(sequence + 1) + png_data(frame));
    sequence += 2;
  }
  return file + png_chunk("IEND", "");
}

// Each band is a component of that many bits, and the picture lies that far from the grid's origin.
std::string jpeg_2000_of(const VImage& picture, uint32_t bits, uint32_t offset, bool is_signed = false) {
  return written_by([&](const char* path) {
    const auto width = static_cast<uint32_t>(picture.width());
    const auto height = static_cast<uint32_t>(picture.height());
    std::vector<opj_image_cmptparm_t> components(
        picture.bands(),
        {.dx = 1, .dy = 1, .w = width, .h = height, .x0 = offset, .y0 = offset, .prec = bits, .sgnd = is_signed});
    opj_image_t* image = opj_image_create(components.size(), components.data(), OPJ_CLRSPC_SRGB);
    image->x0 = image->y0 = offset;
    image->x1 = offset + width;
    image->y1 = offset + height;
    for (int band = 0; band < picture.bands(); ++band) {
      const VImage values = (picture[band] * std::exp2(bits - 8.0)) - (is_signed ? 1 << (bits - 1) : 0);
      const std::string bytes = pixels_of(values.cast(VIPS_FORMAT_INT));
      std::memcpy(image->comps[band].data, bytes.data(), bytes.size());
    }
    opj_cparameters_t parameters{};
    opj_set_default_encoder_parameters(&parameters);
    parameters.tcp_numlayers = parameters.cp_disto_alloc = 1;
    opj_codec_t* codec = opj_create_compress(OPJ_CODEC_JP2);
    opj_stream_t* stream = opj_stream_create_default_file_stream(path, OPJ_FALSE);
    EXPECT_TRUE(opj_setup_encoder(codec, &parameters, image) && opj_start_compress(codec, image, stream) &&
                opj_encode(codec, stream) && opj_end_compress(codec, stream));
    opj_stream_destroy(stream);
    opj_destroy_codec(codec);
    opj_image_destroy(image);
  });
}

std::string arithmetic_jpeg_of(const VImage& picture) {
  return written_by([&](const char* path) {
    const std::unique_ptr<FILE, decltype(&fclose)> file(fopen(path, "w"), fclose);
    jpeg_error_mgr errors{};
    jpeg_compress_struct jpeg{.err = jpeg_std_error(&errors)};
    jpeg_create_compress(&jpeg);
    jpeg_stdio_dest(&jpeg, file.get());
    jpeg.image_width = picture.width();
    jpeg.image_height = picture.height();
    jpeg.input_components = 3;
    jpeg.in_color_space = JCS_RGB;
    jpeg_set_defaults(&jpeg);
    jpeg.arith_code = TRUE;
    jpeg_start_compress(&jpeg, TRUE);
    for (std::string pixels = pixels_of(picture); jpeg.next_scanline < jpeg.image_height;) {
      auto* row = reinterpret_cast<JSAMPROW>(&pixels[size_t{3} * jpeg.image_width * jpeg.next_scanline]);
      jpeg_write_scanlines(&jpeg, &row, 1);
    }
    jpeg_finish_compress(&jpeg);
    jpeg_destroy_compress(&jpeg);
  });
}

std::string bmp_of(const VImage& picture) {
  const std::string pixels = pixels_of(VImage::bandjoin({picture[2], picture[1], picture[0]}).flipver());
  std::string file = "BM";
  const int size = static_cast<int>(pixels.size());
  for (const int field :
       {54 + size, 0, 54, 40, picture.width(), picture.height(), 1 + (24 << 16), 0, size, 0, 0, 0, 0}) {
    append(file, field);
  }
  return file + pixels;
}

VImage with_profile(const VImage& picture, const std::string& profile) {
  VImage marked = picture.copy();
  vips_image_set_blob_copy(marked.get_image(), VIPS_META_ICC_NAME, profile.data(), profile.size());
  return marked;
}

VImage pages_of(const std::vector<VImage>& pages) {
  VImage strip = VImage::arrayjoin(pages, VImage::option()->set("across", 1)).copy();
  strip.set(VIPS_META_PAGE_HEIGHT, pages.front().height());
  return strip;
}

class Viewer : public testing::Test {
 protected:
  vision::Features features(const std::string& file, vision::Reading reading = {}) {
    return features_in(extractor_.extract(file, reading));
  }

  // The file has the shape, the colours and the features of `shown`.
  void expect_shows(const std::string& file, const VImage& shown, vision::Reading reading = {}) {
    const vision::Features found = features(file, reading);
    const vision::Features wanted = features(saved_as(shown, ".png"));
    ASSERT_EQ(found.width, wanted.width);
    ASSERT_EQ(found.height, wanted.height);
    const auto colours = [](const vision::Features& of) {
      return VImage::new_from_buffer(of.thumbnail, "").shrink(4, 4);
    };
    EXPECT_LT((colours(found) - colours(wanted)).abs().avg(), 4);
    EXPECT_GT(compare_features(found, wanted).inliers, 150);
  }

  VImage raised_to(double exponent, const VImage& picture) const {
    return ((picture / 255).pow(exponent) * 255).rint().cast(VIPS_FORMAT_UCHAR);
  }

  app::Extractor extractor_;
  const VImage painting_ = discs(1);
  const VImage other_ = discs(2);
  const VImage grey_ = painting_.colourspace(VIPS_INTERPRETATION_B_W);
  const VImage left_half_ = VImage::xyz(600, 450)[0] < 300;
  const VImage white_ = painting_.new_from_image({255, 255, 255});
};

TEST_F(Viewer, OrdinaryFilesKeepTheIdsOfEarlierVersions) {
  const VImage photograph = (discs(1, 667, 501) / 3 + 80).cast(VIPS_FORMAT_UCHAR).zoom(3, 3);
  for (const char* format : {".jpg", ".jpg[interlace]", ".jpg[profile=srgb]", ".jpg[profile=p3]", ".png", ".tif",
                             ".tif[tile,pyramid]", ".tif[tile,pyramid,subifd]", ".webp[effort=0]", ".jp2"}) {
    const std::string file = saved_as(photograph, format);
    EXPECT_TRUE(features(file).descriptors == features(file, {.version = 1}).descriptors) << format;
    EXPECT_TRUE(features(file).descriptors == features(file, {.version = 2}).descriptors) << format;
  }
}

TEST_F(Viewer, OnlyATiffsAlphaChannelIsTransparency) {
  const std::string selection = tiff_of({{painting_.bandjoin(left_half_), with_extras({EXTRASAMPLE_UNSPECIFIED})}});
  expect_shows(selection, painting_);
  expect_shows(tiff_of({{painting_.bandjoin(left_half_.invert()).bandjoin(left_half_),
                         with_extras({EXTRASAMPLE_UNSPECIFIED, EXTRASAMPLE_UNASSALPHA})}}),
               painting_.bandjoin(left_half_));
  expect_shows(tiff_of({{painting_.bandjoin(left_half_)}}), painting_.bandjoin(left_half_));
  EXPECT_EQ(features(selection, {.version = 1}).descriptors,
            features(saved_as(painting_.bandjoin(left_half_), ".png")).descriptors);
}

TEST_F(Viewer, ATiffsSmallerPageOrPreviewIsNotThePicture) {
  const VImage large = painting_.zoom(2, 2);
  const auto preview = tagged(TIFFTAG_SUBFILETYPE, FILETYPE_REDUCEDIMAGE);
  const std::string two_pages = tiff_of({{large}, {other_}});
  expect_shows(two_pages, large);
  expect_shows(two_pages, other_, {.page = 2});
  for (const std::string& file : {tiff_of({{large}, {other_, preview}}), tiff_of({{other_, preview}, {large}})}) {
    expect_shows(file, large);
    EXPECT_EQ(features(file).paging.pages, 1);
  }
}

TEST_F(Viewer, APyramidHasTheOrientationAndProfileOfItsPage) {
  const auto pyramid_of = [](const VImage& level, const std::function<void(TIFF*)>& tag_page) {
    return tiff_of({{level.zoom(2, 2), tag_page}, {level, [](TIFF* tiff) {
                                                     tile(tiff);
                                                     TIFFSetField(tiff, TIFFTAG_SUBFILETYPE, FILETYPE_REDUCEDIMAGE);
                                                   }}});
  };
  const VImage stored = painting_.rot270();
  const std::string turned = pyramid_of(stored, tagged(TIFFTAG_ORIENTATION, ORIENTATION_RIGHTTOP));
  expect_shows(turned, painting_.zoom(2, 2));
  EXPECT_EQ(features(turned, {.version = 2}).descriptors, features(pyramid_of(stored, tile)).descriptors);

  const std::string profile = make_profile(1.5, kSrgbChromaticities);
  expect_shows(pyramid_of(raised_to(2.2 / 1.5, painting_),
                          [&](TIFF* tiff) {
                            TIFFSetField(tiff, TIFFTAG_ICCPROFILE, static_cast<uint32_t>(profile.size()),
                                         profile.data());
                          }),
               painting_.zoom(2, 2));
}

TEST_F(Viewer, APyramidWhoseLevelsAreMarkedAsPagesIsOnePage) {
  std::vector<TiffPage> pages;
  for (const VImage& picture : {painting_, other_}) {
    for (const int step : {1, 2, 4, 8}) {
      pages.push_back({picture.subsample(step, step), tagged(TIFFTAG_SUBFILETYPE, FILETYPE_PAGE)});
    }
  }
  const std::string file = tiff_of(pages);
  EXPECT_EQ(features(file).paging.pages, 2);
  expect_shows(file, other_, {.page = 2});
  EXPECT_EQ(features(file, {.version = 2}).paging.pages, 8);
  EXPECT_EQ(features(file, {.version = 2}).descriptors, features(file).descriptors);
}

TEST_F(Viewer, AnUnmarkedPyramidIsOnePage) {
  const VImage large = painting_.zoom(2, 2);
  const VImage odd = large.crop(0, 0, large.width() - 1, large.height() - 1);
  for (const VImage& page : {large, odd}) {
    const std::string file = tiff_of({{page, tile}, {painting_, tile}, {painting_.subsample(2, 2), tile}});
    EXPECT_EQ(features(file).paging.pages, 1);
    EXPECT_EQ(features(file, {.version = 3}).paging.pages, 3);
    EXPECT_EQ(features(file, {.version = 3}).descriptors, features(file).descriptors);
  }
}

TEST_F(Viewer, OnePageOfHalfTheSizeIsNoLevel) {
  const std::string file = tiff_of({{painting_.zoom(2, 2), tile}, {other_, tile}});
  expect_shows(file, other_, {.page = 2});
}

TEST_F(Viewer, OnlyWhatShowsThePageAgainIsALevel) {
  const std::string file = tiff_of({{painting_.zoom(4, 4)},
                                    {painting_.zoom(2, 2)},
                                    {other_},
                                    {other_.shrink(2, 2)},
                                    {other_.shrink(4, 4)},
                                    {other_.shrink(8, 8)}});
  EXPECT_EQ(features(file).paging.pages, 2);
  expect_shows(file, other_, {.page = 2});
  EXPECT_EQ(features(file, {.version = 4}).paging.pages, 1);
  EXPECT_TRUE(features(file, {.version = 4}).descriptors == features(file).descriptors);
}

TEST_F(Viewer, ASelectionHidesNothingInTilesAndPlanes) {
  const auto with_extra = [&](uint16_t kind) {
    return tiff_of({{painting_.bandjoin(left_half_), [&](TIFF* tiff) {
                       tile(tiff);
                       TIFFSetField(tiff, TIFFTAG_PLANARCONFIG, PLANARCONFIG_SEPARATE);
                       with_extras({kind})(tiff);
                     }}});
  };
  expect_shows(with_extra(EXTRASAMPLE_UNSPECIFIED), painting_);
  expect_shows(with_extra(EXTRASAMPLE_UNASSALPHA), painting_.bandjoin(left_half_));
  expect_shows(with_extra(EXTRASAMPLE_UNSPECIFIED), painting_.bandjoin(left_half_), {.version = 2});
}

TEST_F(Viewer, GreyAndAlphaMayBeInPlanes) {
  const VImage shown = grey_.bandjoin(left_half_);
  for (const VImage& stored : {shown, (shown * 257).cast(VIPS_FORMAT_USHORT)}) {
    expect_shows(tiff_of({{stored,
                           [](TIFF* tiff) {
                             TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_MINISBLACK);
                             TIFFSetField(tiff, TIFFTAG_PLANARCONFIG, PLANARCONFIG_SEPARATE);
                             with_extras({EXTRASAMPLE_UNASSALPHA})(tiff);
                           }}}),
                 shown);
  }
}

TEST_F(Viewer, GreyInPlanesMayBeAnyKindOfNumber) {
  const VImage full = grey_.scale();
  for (const auto& [values, format] : {std::pair{full, SAMPLEFORMAT_UINT},
                                       {(full * 257).cast(VIPS_FORMAT_USHORT), SAMPLEFORMAT_UINT},
                                       {(full * 100).cast(VIPS_FORMAT_SHORT), SAMPLEFORMAT_INT},
                                       {full / 255, SAMPLEFORMAT_IEEEFP}}) {
    for (const int variant : {0, 1, 2, 3, 4, 5, 6, 7}) {
      SCOPED_TRACE(testing::Message() << values.format() << " " << variant);
      const bool is_tiled = (variant & 1) != 0;
      const bool white_is_zero = (variant & 2) != 0;
      const bool has_band = (variant & 4) != 0;
      const auto tag = [&, kind = format](TIFF* tiff) {
        TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC, white_is_zero ? PHOTOMETRIC_MINISWHITE : PHOTOMETRIC_MINISBLACK);
        TIFFSetField(tiff, TIFFTAG_PLANARCONFIG, PLANARCONFIG_SEPARATE);
        TIFFSetField(tiff, TIFFTAG_SAMPLEFORMAT, kind);
        if (is_tiled) {
          tile(tiff);
        }
        if (has_band) {
          with_extras({EXTRASAMPLE_UNSPECIFIED})(tiff);
        }
      };
      expect_shows(tiff_of({{has_band ? values.bandjoin(values.flipver()) : values, tag}}),
                   white_is_zero ? full.invert() : full);
    }
  }
}

TEST_F(Viewer, AlphaMayFollowAnotherPlaneAndBeMultipliedIn) {
  const VImage alpha = (left_half_ / 2 + 128).cast(VIPS_FORMAT_UCHAR);
  const VImage multiplied = (grey_ * alpha / 255).rint().cast(VIPS_FORMAT_UCHAR);
  expect_shows(tiff_of({{multiplied.bandjoin(grey_.flipver()).bandjoin(alpha),
                         [](TIFF* tiff) {
                           tile(tiff);
                           TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_MINISBLACK);
                           TIFFSetField(tiff, TIFFTAG_PLANARCONFIG, PLANARCONFIG_SEPARATE);
                           with_extras({EXTRASAMPLE_UNSPECIFIED, EXTRASAMPLE_ASSOCALPHA})(tiff);
                         }}}),
               grey_.bandjoin(alpha));
}

TEST_F(Viewer, WhiteMayBeZeroInAnyKindOfNumber) {
  const VImage full = grey_.scale();
  const VImage ink = full.invert();
  for (const auto& [values, format] : {std::pair{ink / 255, SAMPLEFORMAT_IEEEFP},
                                       {ink * 30 + 1000, SAMPLEFORMAT_IEEEFP},
                                       {(ink * 200 - 20000).cast(VIPS_FORMAT_SHORT), SAMPLEFORMAT_INT},
                                       {(ink * 16e6).cast(VIPS_FORMAT_UINT), SAMPLEFORMAT_UINT},
                                       {ink, SAMPLEFORMAT_UINT}}) {
    SCOPED_TRACE(values.format());
    const std::string file = tiff_of({{values, [format](TIFF* tiff) {
                                         TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_MINISWHITE);
                                         TIFFSetField(tiff, TIFFTAG_SAMPLEFORMAT, format);
                                       }}});
    expect_shows(file, full);
    expect_shows(file, format == SAMPLEFORMAT_UINT ? full : ink, {.version = 2});
  }
}

TEST_F(Viewer, LabMayHaveAlphaAndPlanes) {
  const VImage lab = painting_.colourspace(VIPS_INTERPRETATION_LABS);
  const VImage bytes = (lab >> std::vector<double>{7, 8, 8}) & 0xFF;
  for (const VImage& stored : {bytes.bandjoin(left_half_).cast(VIPS_FORMAT_UCHAR),
                               ((lab.cast(VIPS_FORMAT_INT) << std::vector<double>{1, 0, 0}) & 0xFFFF)
                                   .bandjoin(left_half_ * 257)
                                   .cast(VIPS_FORMAT_USHORT)}) {
    for (const int planar : {PLANARCONFIG_CONTIG, PLANARCONFIG_SEPARATE}) {
      for (const bool is_tiled : {false, true}) {
        SCOPED_TRACE(testing::Message() << stored.format() << " " << planar << " " << is_tiled);
        expect_shows(tiff_of({{stored,
                               [&](TIFF* tiff) {
                                 TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_CIELAB);
                                 TIFFSetField(tiff, TIFFTAG_PLANARCONFIG, planar);
                                 with_extras({EXTRASAMPLE_UNASSALPHA})(tiff);
                                 if (is_tiled) {
                                   tile(tiff);
                                 }
                               }}}),
                     painting_.bandjoin(left_half_));
      }
    }
  }
}

TEST_F(Viewer, CmykInTilesAndPlanesMayHave16BitsAndAlpha) {
  const VImage inks = painting_.colourspace(VIPS_INTERPRETATION_CMYK).cast(VIPS_FORMAT_UCHAR);
  VImage shown = inks.colourspace(VIPS_INTERPRETATION_sRGB).bandjoin(left_half_).copy();
  shown.remove(VIPS_META_ICC_NAME);
  for (const uint16_t alpha : {EXTRASAMPLE_UNASSALPHA, EXTRASAMPLE_ASSOCALPHA}) {
    const VImage bytes = (alpha == EXTRASAMPLE_ASSOCALPHA ? inks & left_half_ : inks).bandjoin(left_half_);
    for (const VImage& stored : {bytes, (bytes * 257).cast(VIPS_FORMAT_USHORT)}) {
      for (const bool is_tiled : {false, true}) {
        SCOPED_TRACE(testing::Message() << alpha << " " << stored.format() << " " << is_tiled);
        expect_shows(tiff_of({{stored,
                               [&](TIFF* tiff) {
                                 TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_SEPARATED);
                                 TIFFSetField(tiff, TIFFTAG_PLANARCONFIG, PLANARCONFIG_SEPARATE);
                                 with_extras({alpha})(tiff);
                                 if (is_tiled) {
                                   tile(tiff);
                                 }
                               }}}),
                     shown);
      }
    }
  }
}

TEST_F(Viewer, APyramidInJpeg2000HasItsColours) {
  const VImage large = painting_.zoom(2, 2);
  expect_shows(saved_as(large, ".tif[tile,pyramid,compression=jp2k,Q=80]"), large);
}

TEST_F(Viewer, ABmpOf16BitsMayHaveAlpha) {
  const VImage coarse = painting_.crop(0, 0, 599, 450) >> 4;
  const auto bmp_with = [&](const VImage& alpha) {
    const VImage packed = ((alpha >> 4) * 4096) + (coarse[0] * 256) + (coarse[1] * 16) + coarse[2];
    const std::string pixels = pixels_of(packed.cast(VIPS_FORMAT_USHORT).flipver().embed(0, 0, 600, 450));
    std::string file = "BM";
    const int size = static_cast<int>(pixels.size());
    for (const int field :
         {122 + size, 0, 122, 108, 599, 450, 1 + (16 << 16), 3, size, 0, 0, 0, 0, 0xF00, 0xF0, 0xF, 0xF000}) {
      append(file, field);
    }
    file.resize(122);
    return file + pixels;
  };
  const VImage shown = (coarse * 17).cast(VIPS_FORMAT_UCHAR);
  const VImage top_left = (left_half_ | (VImage::xyz(600, 450)[1] < 100)).crop(0, 0, 599, 450);
  expect_shows(bmp_with(top_left), shown.bandjoin(top_left));
  expect_shows(bmp_with(top_left & 0), shown);
}

TEST_F(Viewer, OnlySoManyBlankFramesAreTried) {
  const VImage small = painting_.crop(0, 0, 100, 100);
  std::vector frames(50, white_.crop(0, 0, 100, 100));
  frames[40] = small;
  const std::string file = apng_of(small, frames);
  expect_refusal(extractor_.extract(file), Kind::no_features, "choose a frame");
  EXPECT_EQ(features(file, {.page = 41}).descriptors, features(file, {.version = 2}).descriptors);
}

TEST_F(Viewer, ATiffsPixelsNeedNotBeSquare) {
  expect_shows(tiff_of({{painting_.zoom(2, 1),
                         [](TIFF* tiff) {
                           TIFFSetField(tiff, TIFFTAG_XRESOLUTION, 200.0);
                           TIFFSetField(tiff, TIFFTAG_YRESOLUTION, 100.0);
                         }}}),
               painting_.zoom(2, 2));
}

TEST_F(Viewer, ATiffInYCbCrHasItsColours) {
  const VImage ycc =
      painting_.recomb(VImage::new_matrixv(3, 3, 0.299, 0.587, 0.114, -0.1687, -0.3313, 0.5, 0.5, -0.4187, -0.0813));
  expect_shows(tiff_of({{(ycc + std::vector<double>{0, 128, 128}).cast(VIPS_FORMAT_UCHAR),
                         [](TIFF* tiff) {
                           TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_YCBCR);
                           TIFFSetField(tiff, TIFFTAG_YCBCRSUBSAMPLING, 1, 1);
                         }}}),
               painting_);
}

TEST_F(Viewer, ValuesOfAnyRangeAreSeen) {
  const VImage full = grey_.scale();
  expect_shows(saved_as((full * 200 - 20000).cast(VIPS_FORMAT_SHORT), ".tif"), full);
  expect_shows(saved_as((full * 16e6).cast(VIPS_FORMAT_UINT), ".tif"), full);
  expect_shows(saved_as(full * 30 + 1000, ".tif"), full);
  expect_shows(saved_as(full.bandjoin(255) / 255, ".tif"), full);
  expect_shows(tiff_of({{painting_.cast(VIPS_FORMAT_FLOAT), tagged(TIFFTAG_SAMPLEFORMAT, SAMPLEFORMAT_IEEEFP)}}),
               painting_);
}

TEST_F(Viewer, ColourProfilesAreApplied) {
  const std::string linear = make_profile(1, kSrgbChromaticities);
  const VImage light = (painting_.sRGB2scRGB() * 255)
                           .rint()
                           .cast(VIPS_FORMAT_UCHAR)
                           .copy(VImage::option()->set("interpretation", VIPS_INTERPRETATION_sRGB));
  for (const char* format : {".png", ".tif", ".jpg[Q=98]", ".webp[lossless,effort=0]"}) {
    SCOPED_TRACE(format);
    const VImage large = light.zoom(4, 4);
    expect_shows(saved_as(with_profile(large, linear), format), painting_.zoom(4, 4));
  }
  const std::string png = saved_as(light.zoom(4, 4), ".png");
  expect_shows(png.substr(0, kPngHeaderBytes) + png_chunk("gAMA", big_endian(100'000)) + png.substr(kPngHeaderBytes),
               painting_.zoom(4, 4));
  expect_shows(saved_as(painting_.icc_transform("p3", VImage::option()->set("input_profile", "srgb")), ".png"),
               painting_);
  expect_shows(saved_as(with_profile(painting_, "not a profile"), ".tif"), painting_);
}

TEST_F(Viewer, AGreyProfileIsApplied) {
  cmsToneCurve* curve = cmsBuildGamma(nullptr, 1.5);
  cmsHPROFILE profile = cmsCreateGrayProfile(cmsD50_xyY(), curve);
  const std::string icc = written_by([&](const char* path) { cmsSaveProfileToFile(profile, path); });
  cmsCloseProfile(profile);
  cmsFreeToneCurve(curve);
  expect_shows(saved_as(with_profile(raised_to(2.2 / 1.5, grey_), icc), ".tif"), grey_);
}

TEST_F(Viewer, EveryPageAndFrameCanBeRead) {
  for (const char* format : {".tif", ".heic[Q=90]", ".gif[effort=1]", ".webp[effort=0]"}) {
    SCOPED_TRACE(format);
    const std::string file = saved_as(pages_of({white_, painting_, other_}), format);
    const vision::Paging paging = features(file).paging;
    EXPECT_GT(paging.page, 1);
    EXPECT_EQ(paging.pages, 3);
    EXPECT_EQ(paging.is_animation, format[1] == 'g' || format[1] == 'w');
    EXPECT_TRUE(compare_features(features(file, {.page = 3}), features(saved_as(other_, ".png"))).is_copy());
    expect_refusal(extractor_.extract(file, {.page = 1}), Kind::no_features, "blank");
    expect_refusal(extractor_.extract(file, {.page = 4}), Kind::unreadable, "its last is page 3");
  }
}

TEST_F(Viewer, AnAnimationThatFadesInIsReadWhereItIsClear) {
  const auto faded = [&](double share) { return (painting_ * share).cast(VIPS_FORMAT_UCHAR); };
  EXPECT_EQ(features(saved_as(pages_of({faded(0.05), faded(0.5), painting_}), ".gif[effort=1]")).paging.page, 3);
}

TEST_F(Viewer, AnAnimatedPngShowsItsFrames) {
  const std::string file = apng_of(discs(3).bandjoin(255), {painting_.bandjoin(255), other_.bandjoin(left_half_)});
  expect_shows(file, painting_);
  expect_shows(file, left_half_.ifthenelse(other_, painting_), {.page = 2});
}

TEST_F(Viewer, AJpegWithDamageInsideIsRefused) {
  for (const char* format : {".jpg", ".jpg[optimize_coding]", ".jpg[interlace]", ".jpg[restart_interval=20]"}) {
    const std::string whole = saved_as(painting_, format);
    for (size_t tenths = 2; tenths < 9; ++tenths) {
      SCOPED_TRACE(testing::Message() << format << " at " << tenths);
      const size_t start = whole.size() * tenths / 10;
      expect_refusal(extractor_.extract(std::string(whole).replace(start, 4096, 4096, '\0')), Kind::unreadable,
                     "damaged");
      // A download that stopped, in a file of the full length.
      expect_refusal(extractor_.extract(whole.substr(0, start) + std::string(whole.size() - start, '\0')),
                     Kind::unreadable, "damaged");
    }
  }
}

// Bytes of 0xFF are left out, since a marker shows damage to libjpeg itself. Some such damage leaves a valid file.
TEST_F(Viewer, MostJpegsWithRandomBytesInsideAreRefused) {
  std::mt19937 draw(1);
  int refused = 0;
  for (const char* format : {".jpg", ".jpg[optimize_coding]", ".jpg[restart_interval=200]"}) {
    const std::string whole = saved_as(painting_, format);
    expect_shows(whole, painting_);
    for (size_t place = 2; place < 22; ++place) {
      std::string file = whole;
      std::generate_n(&file[file.size() * place / 24], 512, [&] { return static_cast<char>(draw() % 255); });
      refused += std::holds_alternative<vision::Refusal>(extractor_.extract(file)) ? 1 : 0;
    }
  }
  EXPECT_GE(refused, 57) << "of 60";
}

TEST_F(Viewer, ADamagedJpegTileIsRefused) {
  const std::string whole = saved_as(painting_, ".tif[tile,compression=jpeg]");
  for (size_t tile = whole.find("\xFF\xDA"); tile < whole.size() / 2; tile = whole.find("\xFF\xDA", tile + 1)) {
    expect_refusal(extractor_.extract(std::string(whole).replace(tile + 100, 512, 512, '\0')), Kind::unreadable,
                   "damaged");
  }
}

TEST_F(Viewer, ADeflatedTiffWithAZeroedBlockIsRefused) {
  const VImage grainy =
      (painting_ + VImage::gaussnoise(600, 450, VImage::option()->set("mean", 0.0)->set("sigma", 3.0)->set("seed", 1)))
          .cast(VIPS_FORMAT_UCHAR);
  for (const char* format : {".tif[compression=deflate]", ".tif[compression=deflate,tile]"}) {
    const std::string whole = saved_as(grainy, format);
    expect_shows(whole, grainy);
    for (size_t tenths = 1; tenths < 10; ++tenths) {
      SCOPED_TRACE(testing::Message() << format << " at " << tenths);
      expect_refusal(extractor_.extract(std::string(whole).replace(whole.size() * tenths / 10, 4096, 4096, '\0')),
                     Kind::unreadable, "damaged");
    }
  }
}

TEST_F(Viewer, ACutOffArithmeticJpegIsRefused) {
  const std::string whole = arithmetic_jpeg_of(painting_);
  expect_shows(whole, painting_);
  for (size_t tenths = 1; tenths < 10; ++tenths) {
    expect_refusal(extractor_.extract(whole.substr(0, whole.size() * tenths / 10)), Kind::unreadable, "ends too early");
  }
}

TEST_F(Viewer, ACutOffTiffIsNotAShorterOne) {
  const VImage small = painting_.crop(0, 0, 100, 100);
  const std::string whole = tiff_of({{small}, {small}, {small}});
  ASSERT_EQ(features(whole).paging.pages, 3);
  // A page's directory follows its pixels, and ends with the place of the next.
  const size_t first_page = tiff_of({{small}}).size();
  for (const size_t end : {first_page, whole.size() * 3 / 4, whole.size()}) {
    for (size_t back = 1; back < 20; ++back) {
      expect_refusal(extractor_.extract(whole.substr(0, end - back)), Kind::unreadable, "ends too early");
    }
  }
  std::string damaged = whole;
  damaged.replace((2 * first_page) - 200, 190, 190, '\0');
  expect_refusal(extractor_.extract(damaged), Kind::unreadable, "damaged");
}

TEST_F(Viewer, ACutOffAnimationIsNotAShorterOne) {
  const std::string gif = saved_as(pages_of({painting_, other_, painting_}), ".gif[effort=1]");
  for (const std::string& whole : {gif, saved_as(pages_of({painting_, other_, painting_}), ".webp[effort=0]"),
                                   apng_of(painting_, {painting_, other_, painting_})}) {
    for (size_t tenths = 4; tenths < 10; ++tenths) {
      expect_refusal(extractor_.extract(whole.substr(0, whole.size() * tenths / 10)), Kind::unreadable, "damaged");
    }
  }
  EXPECT_EQ(features(gif.substr(0, gif.size() - 1)).paging.pages, 3);
}

TEST_F(Viewer, AnAnimatedPngNeedsItsFramesButNotItsClosingChunk) {
  const std::string whole = apng_of(painting_, {painting_, other_});
  EXPECT_EQ(features(whole.substr(0, whole.rfind("IEND") - 4)).paging.pages, 2);
  expect_refusal(extractor_.extract(whole.substr(0, whole.rfind("fcTL") - 4)), Kind::unreadable, "ends too early");
  // The last frame's data was in two chunks.
  const size_t last = whole.rfind("fdAT");
  const std::string first_half = png_chunk("fdAT", whole.substr(last + 4, (whole.size() - last) / 2));
  expect_refusal(extractor_.extract(whole.substr(0, last - 4) + first_half), Kind::unreadable, "damaged");
}

TEST_F(Viewer, APictureThatEndsInZerosIsRefused) {
  for (const char* format : {".heic[strip]", ".avif[effort=0,strip]", ".jp2"}) {
    SCOPED_TRACE(format);
    const std::string whole = saved_as(painting_, format);
    for (const size_t zeros : {size_t{64}, whole.size() / 10, whole.size() * 7 / 10}) {
      expect_refusal(extractor_.extract(whole.substr(0, whole.size() - zeros) + std::string(zeros, '\0')),
                     Kind::unreadable, "damaged");
    }
    EXPECT_EQ(features(whole + std::string(4096, '\0')).descriptors, features(whole).descriptors);
  }
}

TEST_F(Viewer, AHeicOrAvifWithOtherBytesInsideIsRefused) {
  std::mt19937 draw(1);
  for (const char* format : {".heic[strip]", ".avif[effort=0,strip]"}) {
    const std::string whole = saved_as(painting_, format);
    expect_shows(whole, painting_);
    for (size_t tenths = 1; tenths < 10; ++tenths) {
      SCOPED_TRACE(testing::Message() << format << " at " << tenths);
      std::string file = whole;
      std::generate_n(&file[file.size() * tenths / 10], 64, [&] { return tenths % 2 == 0 ? 0 : draw(); });
      expect_refusal(extractor_.extract(file), Kind::unreadable, "damaged");
    }
  }
}

TEST_F(Viewer, AValidHeicOrAvifThatCannotBeReadIsCalledRare) {
  const auto box = [](std::string_view type, const std::string& body) {
    const size_t size = body.size() + 8;
    return std::string{'\0', '\0', static_cast<char>(size >> 8), static_cast<char>(size)}.append(type) + body;
  };
  for (const char* format : {".heic[strip]", ".avif[effort=0,strip]"}) {
    SCOPED_TRACE(format);
    const std::string whole = saved_as(painting_, format);
    const auto body_of = [&](std::string_view type) {
      const size_t at = whole.find(type);
      return whole.substr(at + 4, (static_cast<uint8_t>(whole[at - 2]) << 8) + static_cast<uint8_t>(whole[at - 1]) - 8);
    };
    // A header at the file's end moves none of the coded data.
    const std::string headless = std::string(whole).replace(whole.find("meta"), 4, "free");
    expect_shows(headless + box("meta", body_of("meta")), painting_);
    expect_refusal(extractor_.extract(headless + "\0\0\0\0meta"s + body_of("meta")), Kind::unreadable, "rare variant");

    // Item 9 is the primary picture. It is derived from item 1, and has that one's size, the second property.
    std::string items = body_of("iinf") + box("infe", "\2\0\0\0\0\x09\0\0iden\0"s);
    std::string links = body_of("ipma") + "\0\x09\1\2"s;
    ++items[5];
    ++links[7];
    const std::string derived =
        headless + box("meta", "\0\0\0\0"s + box("hdlr", body_of("hdlr")) + box("pitm", "\0\0\0\0\0\x09"s) +
                                   box("iloc", body_of("iloc")) + box("iinf", items) +
                                   box("iref", "\0\0\0\0"s + box("dimg", "\0\x09\0\1\0\1"s)) +
                                   box("iprp", box("ipco", body_of("ipco")) + box("ipma", links)));
    expect_refusal(extractor_.extract(derived), Kind::unreadable, "rare variant");

    const std::string start = whole.substr(0, whole.find("iinf"));
    for (const std::string& broken : {start, start + std::string(whole.size() - start.size(), '\0'),
                                      std::string(whole).replace(start.size(), 40, 40, '\0')}) {
      expect_refusal(extractor_.extract(broken), Kind::unreadable, "damaged");
    }
  }
}

TEST_F(Viewer, AnAnimatedWebpWhoseLaterFramesAreZerosIsRefused) {
  VImage frames = VImage::arrayjoin({painting_, painting_.invert()}, VImage::option()->set("across", 1)).copy();
  frames.set("page-height", painting_.height());
  // libwebp accepts only some lengths of zeros.
  for (int quality = 70; quality < 78; ++quality) {
    const std::string file = saved_as(frames, ".webp[strip,Q=" + std::to_string(quality) + "]");
    expect_shows(file, painting_);
    const size_t kept = file.size() * 3 / 10;
    expect_refusal(extractor_.extract(file.substr(0, kept) + std::string(file.size() - kept, '\0')), Kind::unreadable,
                   "damaged");
  }
}

TEST_F(Viewer, ATiffThatIsCutOffInItsPaletteIsRefused) {
  std::array<uint16_t, 256> ramp{};
  std::ranges::generate(ramp, [value = 256]() mutable { return --value * 257; });
  const std::string whole = tiff_of({{grey_.invert(), [&](TIFF* tiff) {
                                        TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_PALETTE);
                                        TIFFSetField(tiff, TIFFTAG_COLORMAP, ramp.data(), ramp.data(), ramp.data());
                                      }}});
  expect_shows(whole, grey_);
  expect_refusal(extractor_.extract(whole.substr(0, whole.size() - 500)), Kind::unreadable, "ends too early");
}

TEST_F(Viewer, AHeicWhoseRowsEndEarlyIsRefused) {
  if (kHasShadowMemory) {
    GTEST_SKIP() << "a sanitizer's allocator cannot be told how to fill new memory";
  }
  const auto heic_of = [&](int height) {
    const VImage grey = white_.zoom(1, 2).crop(0, 0, 480, height).linear(0, 128).cast(VIPS_FORMAT_UCHAR);
    return saved_as(grey.insert(painting_.crop(0, 0, 64, 64), 0, 0), ".heic[Q=40,strip]");
  };
  std::string tall = heic_of(640);
  const std::string low = heic_of(128);
  const size_t size = tall.size();
  tall.replace(tall.find("mdat") + 8, size, low.substr(low.find("mdat") + 8)).resize(size);
  features(saved_as(discs(3, 480, 640), ".heic"));
  expect_refusal(extractor_.extract(tall), Kind::unreadable, "damaged");
  // The colour of unwritten memory may be in a sound picture too.
  const VImage on_green = left_half_.ifthenelse(painting_, painting_.new_from_image({0, 135, 0}));
  EXPECT_EQ(features(saved_as(on_green, ".heic")).width, 600);
}

TEST_F(Viewer, AZeroedBlockInOtherFormatsIsRefused) {
  for (const char* format : {".png", ".gif[effort=1]", ".tif[compression=lzw]", ".tif[compression=jpeg,Q=95]"}) {
    SCOPED_TRACE(format);
    std::string file = saved_as(painting_, format);
    file.replace(file.size() / 2, 4096, 4096, '\0');
    expect_refusal(extractor_.extract(file), Kind::unreadable, "damaged");
  }
}

TEST_F(Viewer, AJpegsHarmlessFlawsDoNotCount) {
  for (const char* format : {".jpg", ".jpg[interlace]"}) {
    const std::string whole = saved_as(painting_, format);
    const std::string unended = whole.substr(0, whole.size() - 2);
    for (const std::string& file : {unended, unended + std::string(3000, '\0') + "\xFF\xD9",
                                    unended + "a camera's junk\xFF\xD9", whole + std::string(3000, 'v')}) {
      EXPECT_EQ(features(file).descriptors, features(whole).descriptors) << format;
    }
  }
  const std::string progressive = saved_as(painting_, ".jpg[interlace]");
  expect_refusal(extractor_.extract(progressive.substr(0, progressive.rfind("\xFF\xC4"))), Kind::unreadable,
                 "ends too early");
}

TEST_F(Viewer, AJpegsFlatPartsAreNotTakenForZeroedBlocks) {
  const VImage mounted = grey_.crop(0, 0, 200, 200).zoom(4, 4).embed(0, 0, 2400, 2400);
  const std::string file = saved_as(mounted, ".jpg[optimize_coding,strip]");
  ASSERT_NE(file.find(std::string(1000, '\0')), std::string::npos);
  EXPECT_EQ(features(file).width, 2400);
}

TEST_F(Viewer, AJpegWithAFlatMarginMayBePadded) {
  const std::string file = saved_as(grey_.embed(100, 100, 800, 1200), ".jpg[optimize_coding,strip]");
  for (const std::string& padding : {std::string(32, '\0'), std::string(200, '\0'), std::string(3000, '\xFF')}) {
    EXPECT_TRUE(features(std::string(file).insert(file.size() - 2, padding)).descriptors == features(file).descriptors);
  }
  const size_t lost = file.size() / 4;
  expect_refusal(extractor_.extract(std::string(file).replace(file.size() - 2 - lost, lost, lost, '\0')),
                 Kind::unreadable, "damaged");
}

TEST_F(Viewer, AJpegInATiffIsJudgedAsAFileIs) {
  const auto in_tiff = [&](std::string jpeg) {
    return written_by([&](const char* path) {
      TIFF* tiff = TIFFOpen(path, "w");
      for (const auto& [tag, value] : {std::pair{TIFFTAG_IMAGEWIDTH, grey_.width()},
                                       {TIFFTAG_IMAGELENGTH, grey_.height()},
                                       {TIFFTAG_BITSPERSAMPLE, 8},
                                       {TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_MINISBLACK},
                                       {TIFFTAG_COMPRESSION, COMPRESSION_JPEG}}) {
        TIFFSetField(tiff, tag, value);
      }
      TIFFWriteRawStrip(tiff, 0, jpeg.data(), std::ssize(jpeg));
      TIFFClose(tiff);
    });
  };
  const std::string whole = saved_as(grey_, ".jpg[strip]");
  expect_shows(in_tiff(std::string(whole).insert(whole.size() - 2, 32, '\0')), grey_);
  std::string stray = std::string(whole).insert(whole.find("\xFF\xC4"), "ab");
  expect_shows(in_tiff(stray), grey_);
  expect_refusal(extractor_.extract(in_tiff(stray.replace(stray.size() / 2, 4096, 4096, '\0'))), Kind::unreadable,
                 "damaged");
}

TEST_F(Viewer, JpegTilesMayHaveAnExtraChannel) {
  const auto file_of = [&](const VImage& colours, uint16_t extra) {
    return tiff_of({{colours.bandjoin(left_half_), [&](TIFF* tiff) {
                       tile(tiff);
                       with_extras({extra})(tiff);
                       TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC,
                                    colours.bands() == 1 ? PHOTOMETRIC_MINISBLACK : PHOTOMETRIC_RGB);
                       TIFFSetField(tiff, TIFFTAG_COMPRESSION, COMPRESSION_JPEG);
                     }}});
  };
  for (const VImage& colours : {painting_, grey_}) {
    expect_shows(file_of(colours, EXTRASAMPLE_UNASSALPHA), colours.bandjoin(left_half_));
    expect_shows(file_of(colours, EXTRASAMPLE_UNSPECIFIED), colours);
  }
}

TEST_F(Viewer, Jpeg2000OfAnyDepthAndOffsetIsRead) {
  expect_shows(jpeg_2000_of(painting_, 8, 777), painting_);
  expect_shows(jpeg_2000_of(painting_, 12, 0), painting_);
  expect_shows(jpeg_2000_of(painting_, 16, 0, /*is_signed=*/true), painting_);
  expect_shows(jpeg_2000_of(painting_.bandjoin(left_half_), 8, 0), painting_.bandjoin(left_half_));
  const VImage odd = painting_.crop(0, 0, 599, 449);
  expect_shows(saved_as(odd, ".jp2[subsample-mode=on,Q=60]"), odd);
}

TEST_F(Viewer, Jpeg2000OfOneBitKeepsItsTones) {
  const VImage large = grey_.resize(8);
  const VImage place = VImage::xyz(large.width(), large.height());
  const VImage dithered = large > ((place[0] * 97) + (place[1] * 57)).cast(VIPS_FORMAT_INT) % 256;
  const vision::Features wanted = features(saved_as(dithered, ".png"));
  const auto inliers_with = [&](uint32_t bits) {
    return compare_features(features(jpeg_2000_of(dithered, bits, 0)), wanted).inliers;
  };
  const auto of_eight_bits = inliers_with(8);
  const auto of_one_bit = inliers_with(1);
  EXPECT_GT(of_eight_bits, 150);
  EXPECT_GT(of_one_bit, 150);
}

TEST_F(Viewer, APyramidOfOneBitKeepsItsTones) {
  const VImage large = grey_.resize(4);
  const VImage place = VImage::xyz(large.width(), large.height());
  const VImage dithered = large > ((place[0] * 97) + (place[1] * 57)).cast(VIPS_FORMAT_INT) % 256;
  expect_shows(saved_as(dithered, ".tif[tile,pyramid,bitdepth=1]"), dithered);
}

TEST_F(Viewer, Jpeg2000WithAPaletteIsRead) {
  const auto box = [](const std::string& type, const std::string& body) {
    return big_endian(body.size() + 8) + type + body;
  };
  // Each grey lies far from its neighbours in the table.
  const VImage large = grey_.zoom(2, 2);
  std::string table("\1\0\3\7\7\7", 6);
  for (int value = 0; value < 256; ++value) {
    table += std::string(3, static_cast<char>(value * 171));
  }
  std::string file = jpeg_2000_of((large * 3).cast(VIPS_FORMAT_INT) & 255, 8, 0);
  const size_t start = file.find("jp2h") - 4;
  const size_t end = file.find("jp2c") - 4;
  file.replace(start, end - start,
               box("jp2h", file.substr(start + 8, end - start - 8) + box("pclr", table) +
                               box("cmap", big_endian(0x100) + big_endian(0x101) + big_endian(0x102))));
  expect_shows(file, large);
}

TEST_F(Viewer, BmpAndJpegXlAreRead) {
  for (const std::string& file : {bmp_of(painting_), saved_as(painting_, ".jxl[effort=3]")}) {
    expect_shows(file, painting_);
    expect_refusal(extractor_.extract(file.substr(0, file.size() / 2)), Kind::unreadable, "ends too early");
  }
}

TEST_F(Viewer, ARefusalNamesTheKindOfFile) {
  expect_refusal(extractor_.extract("%PDF-1.4\n"), Kind::unsupported, "a PDF document");
  expect_refusal(extractor_.extract("BMW and other makes of car"), Kind::unsupported, "not a JPEG");
  expect_refusal(extractor_.extract(tiff_of({{other_}, {grey_, tagged(TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_CFA)}})),
                 Kind::unreadable, "a camera's raw file");
  expect_refusal(extractor_.extract(tiff_of({{painting_, tagged(TIFFTAG_BITSPERSAMPLE, 12)}})), Kind::unreadable,
                 "a TIFF with 12 bits");
  const auto as_ycc_planes = [](TIFF* tiff) {
    TIFFSetField(tiff, TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_YCBCR);
    TIFFSetField(tiff, TIFFTAG_YCBCRSUBSAMPLING, 1, 1);
    TIFFSetField(tiff, TIFFTAG_PLANARCONFIG, PLANARCONFIG_SEPARATE);
  };
  expect_refusal(extractor_.extract(tiff_of({{painting_.cast(VIPS_FORMAT_USHORT), as_ycc_planes}})), Kind::unreadable,
                 "a rare kind of TIFF");
  // Only the first of its two tiles is written.
  expect_refusal(extractor_.extract(tiff_of({{painting_.zoom(3, 1), tile}})), Kind::unreadable, "sparse");
}

}  // namespace
}  // namespace mosaic::extractor
