#include "app/client/csv.h"

#include <gtest/gtest.h>

namespace mosaic::app::client {
namespace {

TEST(Csv, ReadsEveryCellAsItWasWritten) {
  std::vector<std::string> texts{""};
  for (size_t index = 0; texts.size() < 100'000; ++index) {
    for (const char* piece : {"a", " ", "\t", "\r", "\n", "\u00a0", "\u2060", "\"", ";", "="}) {
      texts.push_back(texts[index] + piece);
    }
  }
  for (const std::string& text : texts) {
    const std::vector<CsvRow> rows = parse_csv("x," + csv_cell(text) + "\r\n", ',');
    ASSERT_EQ(rows.size(), 1U) << text;
    ASSERT_EQ(rows[0].cells, (std::vector<std::string>{"x", text}));
  }
}

}  // namespace
}  // namespace mosaic::app::client
