#include "app/http/form.h"

#include <gtest/gtest.h>

namespace mosaic::app {
namespace {

constexpr std::string_view kType = "multipart/form-data; charset=utf-8; boundary=\"x\"";
constexpr std::string_view kForm =
    "preamble\r\n--x\r\nContent-Disposition: form-data; name=title\r\n\r\nNight\r\n"
    "--x\r\ncontent-disposition: form-data; filename=\"a; name=b\"; name=\"image\"\r\nContent-Type: image/png\r\n\r\n"
    "bytes with --x in them\r\n\r\n--x--";

TEST(Forms, AreCutIntoParts) {
  const Outcome<std::vector<FormPart>> parts = parse_form(kType, kForm);
  ASSERT_EQ(parts->size(), 2);
  EXPECT_EQ(parts->at(0).name, "title");
  EXPECT_EQ(parts->at(0).bytes, "Night");
  EXPECT_FALSE(parts->at(0).is_file);
  EXPECT_EQ(parts->at(1).name, "image");
  EXPECT_TRUE(parts->at(1).is_file);
  EXPECT_EQ(parts->at(1).content_type, "image/png");
  EXPECT_EQ(parts->at(1).bytes, "bytes with --x in them\r\n");
}

TEST(Forms, EveryTruncationIsRefused) {
  for (size_t size = 0; size < kForm.size(); ++size) {
    EXPECT_FALSE(parse_form(kType, kForm.substr(0, size))) << size;
  }
}

TEST(Forms, NeedABoundaryAndFewParts) {
  EXPECT_FALSE(parse_form("multipart/form-data", kForm));
  std::string many;
  for (size_t i = 0; i <= kMaxFormParts; ++i) {
    many += "--x\r\n\r\n\r\n";
  }
  EXPECT_EQ(parse_form(kType, many + "--x--").failure().kind, Failure::Kind::too_large);
}

}  // namespace
}  // namespace mosaic::app
