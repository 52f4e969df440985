#include "app/http/descriptor_formats.h"

#include <gtest/gtest.h>

#include "runtime/bytes.h"

namespace mosaic::app {
namespace {

using Kind = search::Failure::Kind;

std::string npy(std::string_view header, std::string_view data) {
  std::string file("\x93NUMPY\x01\x00", 8);
  append(file, static_cast<uint16_t>(header.size()));
  return file.append(header).append(data);
}

std::string floats(float value) {
  std::string bytes;
  for (size_t i = 0; i < vision::kDimensions; ++i) {
    append(bytes, std::bit_cast<uint32_t>(value));
  }
  return bytes;
}

std::string vector_of(uint32_t dimensions, std::string_view data) {
  return std::string(bytes_of(dimensions)).append(data);
}

constexpr std::string_view kOneRowOfFloats = "{'descr': '<f4', 'fortran_order': False, 'shape': (1, 128), }  \n";

TEST(Npy, RoundsFloats) { EXPECT_EQ(parse_npy(npy(kOneRowOfFloats, floats(254.6F)))->at(0)[127], 255); }

TEST(Npy, TakesKeysInAnyOrderAndEitherQuote) {
  EXPECT_TRUE(parse_npy(npy(R"({"shape":(1,128),"fortran_order":True,"descr":"|u1"})", std::string(128, 'a'))));
}

TEST(Npy, TakesTheHeadersOfPython2AndOtherWritersAsNumPyDoes) {
  for (const char* header : {"{'descr': '<f4', 'fortran_order': False, 'shape': (1L, 128L), }",
                             "{'descr':\t'<f4', 'fortran_order': False, 'shape': (1, 128)}\r\n"}) {
    EXPECT_TRUE(parse_npy(npy(header, floats(3)))) << header;
  }
}

TEST(Npy, RefusesValuesThatAreNotSift) {
  for (const float value :
       {-1.0F, 255.5F, 0.25F, std::numeric_limits<float>::infinity(), std::numeric_limits<float>::quiet_NaN()}) {
    EXPECT_EQ(parse_npy(npy(kOneRowOfFloats, floats(value))).failure().kind, Kind::bad_request) << value;
  }
}

TEST(Npy, RefusesEveryTruncationAndTrailingBytes) {
  const std::string file = npy(kOneRowOfFloats, floats(3));
  for (size_t size = 0; size < file.size(); ++size) {
    EXPECT_FALSE(parse_npy(file.substr(0, size))) << size;
  }
  EXPECT_FALSE(parse_npy(file + "x"));
}

TEST(Npy, RefusesHeadersThatNumPyDoesNotWriteForAPlainTable) {
  for (const char* header :
       {"{'descr': '|O', 'fortran_order': False, 'shape': (1, 128)}",
        "{'descr': [('a', '|u1')], 'fortran_order': False, 'shape': (1, 128)}", "{'descr': '|u1', 'shape': (1, 128)}",
        "{'descr': '|u1', 'fortran_order': False, 'shape': (128,)}",
        "{'descr': '|u1', 'fortran_order': False, 'shape': (1, 128, 1)}",
        "{'descr': '|u1', 'fortran_order': False, 'shape': (-1, 128)}",
        "{'descr': '|u1', 'fortran_order': False, 'shape': (1, 128), 'more': (1, 128)}",
        "{'descr': '|u1', 'fortran_order': False, 'shape': (1, 128)} x"}) {
    EXPECT_EQ(parse_npy(npy(header, std::string(128, 'a'))).failure().kind, Kind::bad_request) << header;
  }
}

TEST(Npy, ARowCountThatOverflowsIsTooLarge) {
  // Times 128, it wraps around to 128.
  const std::string file =
      npy("{'descr': '|u1', 'fortran_order': False, 'shape': (144115188075855873, 128)}", std::string(128, 'a'));
  EXPECT_EQ(parse_npy(file).failure().kind, Kind::too_large);
}

TEST(Vecs, ReadsRowsOfBytesAndFloats) {
  const ParsedDescriptors bytes =
      parse_bvecs(vector_of(128, std::string(128, 3)) + vector_of(128, std::string(128, 9)));
  ASSERT_EQ(bytes->size(), 2);
  EXPECT_EQ(bytes->at(1)[0], 9);
  EXPECT_EQ(*parse_fvecs(vector_of(128, floats(3)) + vector_of(128, floats(9))), *bytes);
}

TEST(Vecs, RefusesOtherDimensionsAndCutRows) {
  EXPECT_EQ(parse_bvecs(vector_of(64, std::string(128, 3))).failure().kind, Kind::bad_request);
  EXPECT_EQ(parse_bvecs(vector_of(128, std::string(127, 3))).failure().kind, Kind::bad_request);
  EXPECT_EQ(parse_fvecs("").failure().kind, Kind::no_features);
}

}  // namespace
}  // namespace mosaic::app
