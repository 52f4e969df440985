// Files of phones, cameras and Photoshop give the very features of the plain picture in them.
#include <jxl/encode_cxx.h>

#include "extractor/formats/heif_mending.h"
#include "tests/extractor/heic_files.h"

namespace mosaic::extractor {
namespace {

using Kind = vision::Refusal::Kind;
using vips::VImage;
using namespace std::string_literals;

class OrdinaryFiles : public testing::Test {
 protected:
  void expect_same(const std::string& file, const std::string& plain) {
    const vision::Features found = features_in(extractor_.extract(file));
    const vision::Features wanted = features_in(extractor_.extract(plain));
    EXPECT_TRUE(found.descriptors == wanted.descriptors);
    EXPECT_EQ(std::tie(found.width, found.height, found.paging.pages),
              std::tie(wanted.width, wanted.height, wanted.paging.pages));
  }

  void expect_unreadable(const std::string& file, std::string_view words) {
    expect_refusal(extractor_.extract(file), Kind::unreadable, words);
  }

  app::Extractor extractor_;
  const VImage painting_ = discs(1);
};

TEST_F(OrdinaryFiles, AnHdrPhotographIsReadWithoutItsToneMap) {
  TiledHeic heic(discs(1, 380, 190));
  const std::string plain = heic.file();
  EXPECT_EQ(mended_heif(plain), std::nullopt);
  constexpr uint16_t kPicture = 1;
  constexpr uint16_t kGain = 4;
  constexpr uint16_t kToneMap = 5;
  constexpr uint16_t kExif = 6;
  const std::string kind = full_box("auxC", "urn:com:apple:photo:2020:aux:hdrgainmap\0"s);
  heic.further_items = {{"hvc1", heic.tiles[0]}, {"tmap", std::string(62, 0)}, {"Exif", "\0\0\0\0MM\0*\0\0\0\0"s}};
  for (const std::vector<uint16_t>& owners : {std::vector{kPicture, kToneMap}, {kToneMap, kPicture}, {kToneMap}}) {
    heic.further_references = reference_box("auxl", kGain, owners) +
                              reference_box("dimg", kToneMap, {kPicture, kGain}) + reference_box("cdsc", kExif, owners);
    expect_same(heic.file({}, {kind}), plain);
  }
  heic.tiles[1].replace(heic.tiles[1].size() / 4, 16, "not a coded tile");
  expect_unreadable(heic.file({}, {kind}), "damaged");
}

TEST_F(OrdinaryFiles, AHeifMayListItsTurnBeforeItsSize) {
  const TiledHeic heic(discs(1, 380, 190));
  const std::string size_first = heic.file({box("irot", "\1")});
  std::string file = size_first;
  file.replace(file.find("\2\1\2", file.rfind("ipma")), 3, "\2\2\1");
  expect_same(file, size_first);
  file.replace(file.find("ispe", file.rfind("ipco")) + 8, 8, big_endian(190, 4) + big_endian(380, 4));
  expect_same(file, size_first);
}

std::string jpeg_of(const VImage& picture, int orientation) {
  VImage marked = picture.copy();
  marked.set(VIPS_META_ORIENTATION, orientation);
  return saved_as(marked, ".jpg");
}

// The header and the one directory of a TIFF with a sensor's data.
std::string raw_head(int orientation) {
  const auto entry = [](int tag, uint32_t value) {
    return big_endian(tag, 2) + "\0\3\0\0\0\1"s + big_endian(value << 16, 4);
  };
  return "MM\0*\0\0\0\x08\0\2"s + entry(262, 32803) + entry(274, orientation) + big_endian(0, 4);
}

TEST_F(OrdinaryFiles, ARawFileIsReadByItsLargestPreviewAndTurnedOnce) {
  const std::string upright = jpeg_of(painting_, 6);
  const std::string smaller = saved_as(discs(2, 500, 400), ".jpg");
  const std::string lossless = "\xFF\xD8\xFF\xC3\0\x0B\x08\x20\0\x20\0\1\1\x11\0"s;
  const std::string inside = smaller + lossless + saved_as(painting_, ".jpg[strip]") + smaller + "sensor";
  expect_same(raw_head(6) + inside, upright);
  expect_same(raw_head(6) + upright, upright);
  expect_same(box("ftyp", "crx ") + box("CMT1", raw_head(6)) + inside, upright);
  expect_same("FUJIFILMCCD-RAW 0201" + upright + "sensor", upright);
  const std::string tile = saved_as(discs(3, 640, 640), ".jpg");
  expect_same(raw_head(6) + tile + tile + tile + tile + inside, upright);
}

TEST_F(OrdinaryFiles, ARawFileIsNotTakenForItsThumbnailOrHalfAPreview) {
  const std::string head = raw_head(1) + saved_as(discs(1, 320, 240), ".jpg");
  expect_unreadable(head, "without a large JPEG preview");
  const std::string preview = saved_as(painting_, ".jpg");
  expect_unreadable(head + preview.substr(0, preview.size() / 2), "ends too early");
}

struct Psd {
  std::string file_of(const VImage& picture) const {
    std::string lengths;
    std::string planes;
    for (const VImage& band : picture.bandsplit()) {
      const VImage plane = band.copy_memory();
      for (int y = 0; y < plane.height(); ++y) {
        std::string row;
        for (const uint8_t value : std::span(VIPS_IMAGE_ADDR(plane.get_image(), 0, y), plane.width())) {
          row += std::string(bits / 8, static_cast<char>(value));
        }
        row = is_packed ? packed(row) : row;
        lengths += is_packed ? big_endian(row.size(), 2 * version) : "";
        planes += row;
      }
    }
    std::string layers = big_endian(8, 4 * version) + big_endian(has_alpha ? 0xFFFF : 1, 2) + "layers";
    if (bits == 16) {
      layers.insert(0,
                    std::string((4 * version) + 4, 0) + "8BIMPatt" + big_endian(1, 4) + big_endian(0, 4) + "8BIMLr16");
    }
    return "8BPS" + big_endian(version, 2) + big_endian(picture.bands(), 8) + big_endian(picture.height(), 4) +
           big_endian(picture.width(), 4) + big_endian(bits, 2) + big_endian(mode, 2) + big_endian(0, 4) +
           big_endian(resources.size(), 4) + resources + big_endian(layers.size(), 4 * version) + layers +
           big_endian(is_packed ? 1 : 0, 2) + lengths + planes;
  }

  static std::string packed(std::string_view row) {
    std::string runs;
    while (!row.empty()) {
      const size_t run = std::min({row.find_first_not_of(row[0]), row.size(), size_t{128}});
      runs += big_endian(257 - run, 1) + row[0];
      row.remove_prefix(run);
    }
    return runs;
  }

  size_t version = 1;
  bool has_alpha = false;
  int mode = 3;
  int bits = 8;
  bool is_packed = true;
  std::string resources;
};

TEST_F(OrdinaryFiles, APhotoshopDocumentIsReadByItsMergedPicture) {
  const std::string plain = saved_as(painting_, ".png");
  for (const Psd& psd : {Psd{}, Psd{.version = 2}, Psd{.bits = 16}, Psd{.is_packed = false}}) {
    const std::string file = psd.file_of(painting_.bandjoin(discs(2)[0]));
    expect_same(file, plain);
    expect_unreadable(file.substr(0, file.size() - 1), "ends too early");
  }
  const VImage grey = painting_.colourspace(VIPS_INTERPRETATION_B_W);
  expect_same(Psd{.mode = 1}.file_of(grey), saved_as(grey, ".png"));
  const VImage inks = painting_.bandjoin(30).copy(VImage::option()->set("interpretation", VIPS_INTERPRETATION_CMYK));
  expect_same(Psd{.mode = 4}.file_of(inks.invert()), saved_as(inks, ".tif"));

  expect_unreadable(Psd{.resources = "8BIM\x04\x21\0\0\0\0\0\6\0\0\0\1\0\0"s}.file_of(painting_), "Maximize");
  expect_unreadable(Psd{.bits = 32}.file_of(painting_), "32 bits");
  std::string zeroed = Psd().file_of(painting_);
  expect_unreadable(zeroed.replace(zeroed.size() / 2, 512, 512, 0), "damaged");
}

TEST_F(OrdinaryFiles, APhotoshopThumbnailLacksWhatWasErased) {
  const VImage alpha = VImage::xyz(painting_.width(), painting_.height())[0] < painting_.width() / 2.0;
  for (const Psd& form : {Psd{}, Psd{.version = 2}, Psd{.bits = 16}, Psd{.version = 2, .bits = 16}}) {
    const auto features_of = [&](bool has_alpha, vision::Reading reading = {}) {
      Psd psd = form;
      psd.has_alpha = has_alpha;
      return features_in(app::Extractor().extract(psd.file_of(painting_.bandjoin(alpha)), reading));
    };
    const auto darkest_erased = [](const vision::Features& features) {
      return VImage::new_from_buffer(features.thumbnail, "").crop(100, 0, 60, 100).min();
    };
    EXPECT_GT(darkest_erased(features_of(true)), 250);
    EXPECT_LT(darkest_erased(features_of(false)), 128);
    EXPECT_TRUE(features_of(true, {.version = 4}).descriptors == features_of(false).descriptors);
    EXPECT_LT(std::ranges::max(features_of(true).keypoints, {}, &vision::Keypoint::x).x, 40'000);
  }
}

TEST_F(OrdinaryFiles, InkOnAClearPhotoshopGroundIsRead) {
  const VImage ink = painting_.new_from_image({0, 0, 0}).bandjoin(painting_[0]);
  const vision::Features found = features_in(extractor_.extract(Psd{.has_alpha = true}.file_of(ink)));
  EXPECT_GT(compare_features(found, features_in(extractor_.extract(saved_as(ink, ".png")))).inliers, 250);
  EXPECT_TRUE(found.paging.is_revised);
}

TEST_F(OrdinaryFiles, APhotoshopDocumentThatLiesOnWhiteKeepsItsId) {
  const VImage alpha = VImage::xyz(painting_.width(), painting_.height())[0] < painting_.width() / 2.0;
  const VImage on_white = alpha.ifthenelse(painting_, 255);
  expect_same(Psd{.has_alpha = true}.file_of(on_white.bandjoin(alpha)), Psd().file_of(on_white));
}

TEST_F(OrdinaryFiles, AHeicPanoramaMayBeWiderThan16384Pixels) {
  TiledHeic heic(discs(1, 3 * TiledHeic::kTileSide, TiledHeic::kTileSide));
  heic.columns = 88;
  heic.rows = 6;
  heic.width = heic.columns * TiledHeic::kTileSide;
  heic.height = heic.rows * TiledHeic::kTileSide;
  for (std::mt19937 draw(1); std::cmp_less(heic.tiles.size(), heic.columns * heic.rows);) {
    heic.tiles.push_back(heic.tiles[draw() % 3]);
  }
  EXPECT_EQ(features_in(extractor_.extract(heic.file())).width, 16'896);
}

TEST_F(OrdinaryFiles, TilesThatAreNotMarkedAsHiddenAreNoPages) {
  const std::string plain = TiledHeic(discs(1, 380, 190)).file();
  std::string file = plain;
  for (size_t at = file.rfind("iinf"); (at = file.find("infe", at + 1)) != std::string::npos;) {
    file[at + 7] = 0;
  }
  expect_same(file, plain);
  EXPECT_EQ(features_in(extractor_.extract(file, {.version = 4})).paging.pages, 3);
}

TEST_F(OrdinaryFiles, ALosslessHdrJpegXlIsNotBlack) {
  const JxlEncoderPtr encoder = JxlEncoderMake(nullptr);
  JxlBasicInfo info{};
  JxlEncoderInitBasicInfo(&info);
  info.xsize = painting_.width();
  info.ysize = painting_.height();
  info.uses_original_profile = JXL_TRUE;
  JxlEncoderSetBasicInfo(encoder.get(), &info);
  JxlColorEncoding colours{};
  JxlColorEncodingSetToSRGB(&colours, JXL_FALSE);
  colours.transfer_function = JXL_TRANSFER_FUNCTION_PQ;
  JxlEncoderSetColorEncoding(encoder.get(), &colours);
  JxlEncoderFrameSettings* frame = JxlEncoderFrameSettingsCreate(encoder.get(), nullptr);
  JxlEncoderSetFrameLossless(frame, JXL_TRUE);
  // The white of paper is at 58%.
  const VImage values = (painting_ * 0.58).cast(VIPS_FORMAT_UCHAR).copy_memory();
  const JxlPixelFormat format{.num_channels = 3, .data_type = JXL_TYPE_UINT8};
  std::string file(VIPS_IMAGE_SIZEOF_IMAGE(values.get_image()), 0);
  JxlEncoderAddImageFrame(frame, &format, values.data(), file.size());
  JxlEncoderCloseInput(encoder.get());
  auto* next = reinterpret_cast<uint8_t*>(file.data());
  size_t room = file.size();
  ASSERT_EQ(JxlEncoderProcessOutput(encoder.get(), &next, &room), JXL_ENC_SUCCESS);
  file.resize(file.size() - room);
  EXPECT_GT(VImage::new_from_buffer(features_in(extractor_.extract(file)).thumbnail, "").avg(), 60);
}

TEST_F(OrdinaryFiles, AHeicMayHaveAnyOfItsFormatsBrands) {
  const std::string plain = TiledHeic(discs(1, 380, 190)).file();
  for (const char* brand : {"mif2", "miaf", "MiHE"}) {
    expect_same(std::string(plain).replace(8, 4, brand), plain);
  }
}

TEST_F(OrdinaryFiles, ABitmapWhoseAlphaIsAllZeroIsOpaque) {
  const auto bmp_with = [&](int alpha) {
    std::string file = "BM";
    for (const uint32_t field :
         {0U, 0U, 70U, 56U, 600U, 450U, 0x200001U, 3U, 0U, 0U, 0U, 0U, 0U, 0xFFU, 0xFF00U, 0xFF0000U, 0xFF000000U}) {
      append(file, field);
    }
    const VImage pixels = painting_.bandjoin(alpha).flipver().copy_memory();
    return file.append(static_cast<const char*>(pixels.data()), size_t{4} * 600 * 450);
  };
  expect_same(bmp_with(0), saved_as(painting_, ".png"));
  expect_same(bmp_with(100), saved_as(painting_.bandjoin(100), ".png"));
}

}  // namespace
}  // namespace mosaic::extractor
