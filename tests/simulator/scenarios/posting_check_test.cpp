// The check of every posting at its holders: what it lets pass, and that it can fail.
#include <gtest/gtest.h>

#include "dht/context.h"
#include "search/records/layout.h"
#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

// Three peers that each hold every word, with most postings in files.
class PostingCheck : public testing::Test {
 protected:
  void SetUp() override {
    simulation_.require_settling();
    for (int i = 0; i < 40; ++i) {
      ASSERT_EQ(simulation_.world.run(simulation_.users.publish(holder_, simulation_.users.new_image())),
                Answer::complete);
    }
    simulation_.require_full_recovery();
    simulation_.require_settling();
    ASSERT_FALSE(simulation_.failed());
  }

  index::Word word_of(size_t ordinal) {
    const Picture& picture = simulation_.images.front().picture;
    return holder_.node->index().vocabulary().word_for(picture.codes.at(ordinal), picture.id.key);
  }

  // Changes the first picture's last posting in the files that the peer has mapped, so that only a read can tell.
  void rot(Peer& peer) {
    const std::string_view code = bytes_of(simulation_.images.front().picture.codes.back());
    size_t changed = 0;
    for (const auto& [name, bytes] : peer.host.disk().snapshot()) {
      for (size_t at = bytes->find(code); at != std::string::npos; at = bytes->find(code, at + 1)) {
        const_cast<char&>((*bytes)[at]) ^= 1;
        changed += name.ends_with(".postings") ? 1 : 0;
      }
    }
    ASSERT_GT(changed, 0);
    peer.may_hide_damage = true;
  }

  index::Word rotten_word() { return word_of(simulation_.images.front().picture.codes.size() - 1); }

  index::Word sound_word() {
    size_t ordinal = 0;
    while (word_of(ordinal) == rotten_word()) {
      ++ordinal;
    }
    return word_of(ordinal);
  }

  void lose_silently(index::Word word) { holder_.node->store().drop(dht::Range::around(word, dht::Range::kMaxDepth)); }

  std::string verdict() {
    simulation_.require_every_posting();
    return simulation_.checker.violation().value_or("");
  }

  void expect_lost_posting() {
    const std::string violation = verdict();
    EXPECT_TRUE(violation.starts_with("promise 1") && violation.find("lacks posting") != std::string::npos)
        << violation;
  }

  Simulation simulation_{1, {.peers = 3, .store = {.min_free_bytes = 0, .log_file_bytes = 4096}}};
  Peer& holder_ = simulation_.cluster.peer(1);
};

TEST_F(PostingCheck, WaitsForTheRepairOfDamageThatItFindsFirst) {
  rot(holder_);
  EXPECT_EQ(verdict(), "");
  EXPECT_GT(holder_.node->store().totals().damage_found, 0);
  EXPECT_TRUE(holder_.answers_for(rotten_word()));
}

TEST_F(PostingCheck, FailsWhenAHolderLosesPostingsSilently) {
  lose_silently(sound_word());
  expect_lost_posting();
}

TEST_F(PostingCheck, FailsWhenAHolderWithADamagedDiskAlsoLosesPostingsSilently) {
  rot(holder_);
  lose_silently(sound_word());
  expect_lost_posting();
}

TEST_F(PostingCheck, FailsOnDamageThatNobodyInjected) {
  rot(holder_);
  holder_.may_hide_damage = false;
  expect_lost_posting();
}

TEST_F(PostingCheck, FailsWhenTheDamagedHolderGoesOnAnswering) {
  rot(holder_);
  holder_.node->store().on_loss([](dht::Range) {});
  expect_lost_posting();
}

TEST_F(PostingCheck, FailsWhenTheRepairDoesNotBringThePostingBack) {
  for (Peer* peer : simulation_.cluster.members()) {
    rot(*peer);
  }
  expect_lost_posting();
}

TEST_F(PostingCheck, FailsWhenOneHolderKeepsAPostingOfARemovedImage) {
  Image& image = simulation_.images.front();
  const storage::PostingName name({.image = image.picture.id.key});
  const storage::StoredValue posting = holder_.node->store().get(word_of(0), name.view()).value();
  ASSERT_EQ(simulation_.world.run(simulation_.users.remove(holder_, image)), Answer::complete);
  simulation_.require_full_recovery();
  ASSERT_FALSE(simulation_.failed());
  dht::Batch revived;
  revived.add({.key = word_of(0), .name = name.view(), .version = dht::Version{UINT64_MAX}, .value = posting.value});
  ASSERT_TRUE(holder_.node->store().apply(revived));
  simulation_.checker.holders_keep_no_removed_posting(simulation_.users.next_moment());
  EXPECT_TRUE(simulation_.checker.violation().value_or("").starts_with("clean-up"));
}

TEST_F(PostingCheck, FailsWhenAPostingAlsoLiesElsewhereThanItIsFiled) {
  const dht::Key image = simulation_.images.front().picture.id.key;
  const size_t last = simulation_.images.front().picture.codes.size() - 1;
  dht::Batch second;
  holder_.node->store().find_posting(word_of(last), {image, static_cast<uint16_t>(last)})->add_to(second, sound_word());
  ASSERT_TRUE(holder_.node->store().apply(second));
  simulation_.checker.holders_keep_no_removed_posting(simulation_.users.next_moment());
  EXPECT_NE(simulation_.checker.violation().value_or("").find("a removal would miss"), std::string::npos);
}

TEST_F(PostingCheck, FailsWhenHoldersDisagreeOnAFiling) {
  const search::ImageId id = simulation_.images.front().picture.id;
  index::Filing filing;
  filing.move(0, word_of(0));
  dht::Batch rival;
  rival.add({id.key, search::layout::part_name(search::layout::kFilingKind, id), dht::Version::final, filing.bytes()});
  ASSERT_TRUE(holder_.node->store().apply(rival));
  EXPECT_NE(verdict().find("another filing"), std::string::npos);
}

TEST_F(PostingCheck, FailsWhenTheRepairNeverEnds) {
  rot(holder_);
  simulation_.censor.forbid({.method = dht::method::kDifference});
  EXPECT_TRUE(verdict().starts_with("recovery"));
}

}  // namespace
}  // namespace mosaic::simulator
