#include "search/query/twins.h"

#include <gtest/gtest.h>

namespace mosaic::search {
namespace {

TEST(TwinSearch, IsIncompleteIfOneLookupWasCutShort) {
  QueryImage query;
  query.body.codes.resize(100);
  for (const bool is_cut_short : {false, true}) {
    TwinSearch twins(query, index::Vocabulary());
    ASSERT_GT(twins.page().size(), 1U);
    for (size_t i = 0; i < twins.page().size(); ++i) {
      storage::Nearest answer;
      answer.is_cut_short = is_cut_short && i == 0;
      twins.add(&answer);
    }
    twins.turn_page();
    EXPECT_EQ(twins.complete(), !is_cut_short);
  }
}

}  // namespace
}  // namespace mosaic::search
