#include "app/http/dates.h"

#include <gtest/gtest.h>

namespace mosaic::app {
namespace {

using search::Stamp;

TEST(DateTexts, AreReadInAnyZone) {
  const Stamp time{1'715'938'200'000};
  EXPECT_EQ(date_text(time), "2024-05-17T09:30:00Z");
  for (const char* text : {"2024-05-17T09:30:00Z", "2024-05-17 09:30", "2024-05-17T11:30:00+02:00",
                           "2024-05-17T15:00:00 0530", "2024-05-16T23:30:00.000000-10:00"}) {
    EXPECT_EQ(parse_date(text), time) << text;
  }
  EXPECT_EQ(parse_date("1970-01-02"), Stamp{86'400'000});
  EXPECT_EQ(parse_date("1970-01-01T00:00:01.5Z"), Stamp{1500});
  EXPECT_EQ(parse_date("1889-06-01"), Stamp::none);
}

TEST(DateTexts, ThatNameNoTimeAreRefused) {
  for (const char* text : {"", "2024", "2024-5-17", "2023-02-29", "2024-13-01", "2024-05-17T09", "2024-05-17Z"}) {
    EXPECT_FALSE(parse_date(text)) << text;
  }
}

TEST(DateTexts, OfAnyStampHaveOneLength) { EXPECT_EQ(date_text(Stamp{UINT64_MAX}), "9999-12-31T23:59:59Z"); }

}  // namespace
}  // namespace mosaic::app
