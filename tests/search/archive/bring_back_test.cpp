// Which images of one name count as each other's successors.
#include "search/archive/latest_listings.h"
#include "tests/open_bug.h"
#include "tests/search/archive/backed_up_network.h"

namespace mosaic::search {
namespace {

using Texts = BackedUpNetwork::Texts;
constexpr size_t kOurs = RecordNetwork::kOurs;

class PagesOfADocument : public testing::Test {
 protected:
  PagesOfADocument() {
    for (const uint32_t number : {1, 2, 3}) {
      network.add(number, {.name = "a", .title = std::to_string(number)});
    }
    network.world.run_for(1s);
    backups.push_back(network.back_up());
  }

  // As a sync does.
  void remove_with_version(uint32_t number, bool without_successor = false) {
    const ImageId id = id_of(picture(number));
    const Rank rank = network.stored_at(network.holders_of(id).front(), id).listings.at(0).rank;
    ASSERT_TRUE(network.world.run(node.publisher().supersede(id, "a", rank, network.soon(), without_successor)));
  }

  void delete_page(uint32_t number) { remove_with_version(number, /*without_successor=*/true); }

  // As `mosaic restore --bring-back` does.
  Texts bring_back() {
    network.world.run_for(RecordNetwork::kTidyTime);
    LatestListings latest;
    for (size_t source = 0; source < backups.size(); ++source) {
      for (const CopiedItem& item : backups[source]) {
        latest.add(item, source);
      }
    }
    const PublisherKey key(RecordNetwork::kOurKey);
    for (size_t source = 0; source < backups.size(); ++source) {
      for (const CopiedItem& item : backups[source]) {
        for (const CopiedItem& listing : latest.to_bring_back(item, source)) {
          EXPECT_TRUE(network.world.run(node.restorer().bring_back(listing, &key, &node.records(), network.soon())));
        }
      }
    }
    return network.catalogue();
  }

  BackedUpNetwork network;
  Node& node = network.node(kOurs);
  std::vector<Backup> backups;
};

TEST_F(PagesOfADocument, OneIsBroughtBackBesideTheOthers) {
  delete_page(2);
  network.edit(1, {.name = "a", .title = "later"});
  EXPECT_EQ(bring_back(), Texts({"a=later", "a=2", "a=3"}));
}

TEST_F(PagesOfADocument, AllAreBroughtBack) {
  for (const uint32_t number : {1, 2, 3}) {
    delete_page(number);
  }
  EXPECT_EQ(bring_back(), Texts({"a=1", "a=2", "a=3"}));
}

TEST_F(PagesOfADocument, OneIsBroughtBackThoughItsImageHasGotAnUnrelatedNameSince) {
  delete_page(2);
  network.add(2, {.name = "unrelated"});
  EXPECT_TRUE(bring_back().contains("a=2"));
}

TEST_F(PagesOfADocument, OneStaysReplacedThoughADeletionCameTooLate) {
  ASSERT_TRUE(network.replace(kOurs, picture(4), {.name = "a", .title = "rescan"}));
  delete_page(2);
  EXPECT_EQ(bring_back(), Texts{"a=rescan"});
}

TEST_F(PagesOfADocument, OneStaysReplacedByARescanThatALaterBackupHas) {
  network.add(4, {.name = "a", .title = "rescan"});
  remove_with_version(2);
  backups.push_back(network.back_up());
  EXPECT_EQ(bring_back(), Texts({"a=1", "a=rescan", "a=3"}));
}

TEST_F(PagesOfADocument, OneStaysReplacedThoughABackupCaughtItBesideItsRescan) {
  network.add(4, {.name = "a", .title = "rescan"});
  remove_with_version(2);
  std::ranges::move(network.back_up(), std::back_inserter(backups.front()));
  EXPECT_EQ(bring_back(), Texts({"a=1", "a=rescan", "a=3"}));
}

TEST_F(PagesOfADocument, StayReplacedByOneOfThem) {
  ASSERT_TRUE(network.replace(kOurs, picture(2), {.name = "a"}));
  network.edit(2, {.name = "a", .title = "alone"});
  EXPECT_EQ(bring_back(), Texts{"a=alone"});
}

TEST_F(PagesOfADocument, StayReplacedThoughThatIsRepeated) {
  for (int tries = 0; tries < 2; ++tries) {
    ASSERT_TRUE(network.replace(kOurs, picture(2), {.name = "a", .title = std::to_string(tries)}));
    network.world.run_for(1min);
  }
  EXPECT_EQ(bring_back(), Texts{"a=1"});
}

TEST_F(PagesOfADocument, OneIsBroughtBackThoughItsDeletionGaveNoReason) {
  remove_with_version(2);
  expect_open_bug("bring-back-skips-a-namesake", bring_back().contains("a=2"));
}

TEST_F(PagesOfADocument, OneIsBroughtBackThoughAnUnrelatedImageHasGotTheNameSince) {
  delete_page(2);
  network.world.run_for(1min);
  network.add(4, {.name = "a", .title = "unrelated"});
  EXPECT_TRUE(bring_back().contains("a=2"));
}

}  // namespace
}  // namespace mosaic::search
