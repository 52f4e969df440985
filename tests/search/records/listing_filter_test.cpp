#include "search/records/listing_filter.h"

#include <gtest/gtest.h>

#include "search/records/records.pb.h"

namespace mosaic::search {
namespace {

bool finds(std::string_view words, std::string title) {
  return ListingFilter{.words = folded(words)}.passes(
      {.label = {.name = "prints/0042.tif", .title = std::move(title)}});
}

TEST(ListingFilters, FindEveryWordInTheTitleOrTheName) {
  EXPECT_TRUE(finds("night  starry", "The Starry Night"));
  EXPECT_TRUE(finds("star 0042", "The Starry Night"));
  EXPECT_FALSE(finds("starry day", "The Starry Night"));
  EXPECT_FALSE(finds("nightprints", "The Starry Night"));
}

TEST(ListingFilters, DisregardCaseAccentsAndHowATextWasTyped) {
  EXPECT_TRUE(finds("durer", "Albrecht DÜRER"));
  EXPECT_TRUE(finds("Dürer", "Du\u0308rer"));
  EXPECT_TRUE(finds("STRASSE", "Straße"));
  EXPECT_TRUE(finds("l'atelier", "L’Atelier"));
  EXPECT_TRUE(finds("ΑΘΗΝΑΣ", "Αθηνάς"));
  EXPECT_TRUE(finds("神奈川\u3000浪裏", "神奈川沖浪裏"));
  EXPECT_EQ(folded(" \t"), "");
  EXPECT_EQ(folded("\xff"), "");
}

TEST(ListingFilters, KeepTheMarksThatSpellOtherWords) {
  EXPECT_FALSE(finds("かき", "かぎ"));
  EXPECT_FALSE(finds("하", "한국"));
  EXPECT_FALSE(finds("काल", "कुल"));
}

TEST(ListingFilters, NeedEveryPartAlsoAfterTheirJourney) {
  const PublisherId one{1};
  const PublisherId two{2};
  const ListingFilter filter = ListingFilter::parse(ListingFilter{
      .publishers = {one, two}, .excluded_publisher = two, .words = "a", .rights = "cc by", .since = Stamp{5}}
                                                        .encode());
  const Label label{.title = "A", .rights = "Licence: CC\u00a0BY 4.0"};
  EXPECT_TRUE(filter.passes({one, label, Stamp{5}}));
  EXPECT_FALSE(filter.passes({one, label, Stamp{4}}));
  EXPECT_FALSE(filter.passes({two, label, Stamp{5}}));
  EXPECT_FALSE(filter.passes({PublisherId{3}, label, Stamp{5}}));
  EXPECT_FALSE(filter.passes({one, {.title = "A", .rights = "by CC"}, Stamp{5}}));
  EXPECT_FALSE(filter.passes({one, {.title = "B", .rights = label.rights}, Stamp{5}}));
}

}  // namespace
}  // namespace mosaic::search
