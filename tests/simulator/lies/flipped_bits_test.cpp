#include "dht/upgrade/gate.h"
#include "index/postings/ending.h"
#include "runtime/bytes.h"
#include "search/records/stored_record.h"
#include "tests/open_bug.h"
#include "tests/simulator/lies/one_liar.h"

namespace mosaic::simulator {
namespace {

constexpr double kShareOfDatagrams = 0.2;
constexpr Duration kBetweenRequests = 500ms;

// The usual checks make no exception for the liar's own ranges, so this has its own.
class FlippedBits : public OneLiar {
 protected:
  explicit FlippedBits(ClusterOptions options = {}) : OneLiar(std::move(options)) {
    for (const Image& image : simulation.images) {
      acknowledged.push_back(image.picture);
    }
    tamper([this](transport::Frame& frame, std::string& rest) {
      if (random.chance(kShareOfDatagrams)) {
        std::string text = std::string(bytes_of(frame)) + rest;
        char& byte = text[random.below(text.size())];
        byte = static_cast<char>(byte ^ (1 << random.below(8)));
        ByteReader reader(text);
        frame = reader.read<transport::Frame>();
        rest = reader.rest();
      }
    });
  }

  Task<> publish(Peer* peer, Picture picture) {
    if (co_await peer->node->publisher().publish(picture.features, {.name = "a"},
                                                 peer->host.clock().now() + kWriteTime)) {
      acknowledged.push_back(picture);
    }
  }

  Task<> search(Peer* peer, Picture picture) {
    const auto answer = co_await peer->node->searcher().search({.image = picture.features});
    ++searches;
    if (answer && !answer->partial()) {
      ++complete;
      EXPECT_TRUE(is_liars(picture.id.key) || (!answer->results.empty() && answer->results[0].record.id == picture.id));
    }
  }

  void work_for(Duration length, size_t descriptors = kSmallPicture) {
    for (const Time end = simulation.world.now() + length; simulation.world.now() < end;) {
      for (const dht::RangeStatus& held : liar.node->dht().status().ranges) {
        if (held.role != "witness") {
          liars_ranges.insert(held.range);
        }
      }
      Peer* peer = honest().at(random.below(honest().size()));
      peer->requests.spawn(random.chance(0.25) ? publish(peer, simulation.users.painter().paint(descriptors))
                                               : search(peer, acknowledged[random.below(acknowledged.size())]));
      simulation.world.run_for(kBetweenRequests);
    }
  }

  bool is_liars(dht::Key key) const {
    return std::ranges::any_of(liars_ranges, [key](dht::Range range) { return range.contains(key); });
  }

  // The liar has passed on their postings.
  std::set<index::Word> heirs_of_liars_words() {
    std::set<index::Word> heirs;
    for (size_t before = SIZE_MAX; std::exchange(before, heirs.size()) != heirs.size();) {
      for (const index::Plan& plan : vocabulary().retirements() | std::views::drop(retired_before)) {
        for (size_t i = 0; i < plan.fanout() && (is_liars(plan.word()) || heirs.contains(plan.word())); ++i) {
          heirs.insert(plan.successor(i));
        }
      }
    }
    return heirs;
  }

  // Of the postings that have nothing to do with the liar's ranges.
  size_t count_postings_without_three_copies() {
    const std::set<index::Word> heirs = heirs_of_liars_words();
    size_t checked = 0;
    size_t lacking = 0;
    for (const Picture& picture : acknowledged) {
      const index::Filing filing = stored_filing(honest(), picture.id);
      for (uint16_t ordinal = 0; ordinal < picture.codes.size() && !is_liars(picture.id.key); ++ordinal) {
        const vision::Code& code = picture.codes[ordinal];
        const index::Word word = vocabulary().word_for(code, picture.id.key, filing.word_of(ordinal));
        const auto stores = [&](Peer* holder) {
          const auto posting = holder->node->store().find_posting(word, {picture.id.key, ordinal});
          return posting && posting->value && posting->value->code == code;
        };
        if (!is_liars(word) && !heirs.contains(word)) {
          ++checked;
          lacking += std::ranges::count_if(honest(), stores) < 3 ? 1 : 0;
        }
      }
    }
    EXPECT_GT(checked, 100);
    return lacking;
  }

  // In the liar's own ranges: journal/bugs/a-misfiled-ending-never-ends.md, and records that a sweep queues again.
  Cluster::Stuck leftovers_at(Peer& peer) const {
    Cluster::Stuck stuck;
    if (!peer.up()) {
      return stuck;
    }
    storage::DiskStore& store = peer.node->store();
    for (const index::Word word : index::ending_words(store)) {
      const std::optional<index::Ending> ending = index::stored_ending(store, word);
      stuck.handovers += is_liars(word) && (!ending || ending->plan.word() != word) ? 1 : 0;
    }
    std::set<search::ImageId> ids;
    const dht::Range ring;
    store.scan_names(search::layout::kListingKind, ring.first, ring.last(), [&](const dht::Entry& entry) {
      if (const auto name = search::layout::parse_name(entry); name && is_liars(entry.key)) {
        ids.insert(name->id);
      }
      return true;
    });
    stuck.records = std::ranges::count_if(ids, [&](search::ImageId id) { return !search::is_settled(store, id); });
    return stuck;
  }

  const index::Vocabulary& vocabulary() { return cluster.peer(0).node->index().vocabulary(); }

  size_t retired_before = vocabulary().retirements().size();
  std::set<dht::Range> liars_ranges;
  std::vector<Picture> acknowledged;
  size_t searches = 0;
  size_t complete = 0;
};

INSTANTIATE_TEST_SUITE_P(Peers, FlippedBits, ::testing::Values(16, 40));

TEST_P(FlippedBits, HarmOnlyTheirSendersRangesAndGetItNamed) {
  work_for(10min);
  EXPECT_TRUE(named().contains(liar.host.address()));
  EXPECT_GT(complete, searches * 95 / 100);
  cluster.kill_for_good(liar);
  simulation.world.run_for(3min);
  EXPECT_EQ(count_postings_without_three_copies(), 0);
  for (Peer* peer : honest()) {
    EXPECT_EQ(peer->node->dht().gate().why_ended(), std::nullopt);
  }
  EXPECT_EQ(cluster.why_unsettled_beyond([this](Peer& peer) { return leftovers_at(peer); }), std::nullopt);
}

class FlippedKey : public OneLiar {};

INSTANTIATE_TEST_SUITE_P(Peers, FlippedKey, ::testing::Values(16));

TEST_P(FlippedKey, OfAnEndingLeavesNoHandoverInProgress) {
  const index::Plan plan = cluster.peer(0).node->index().vocabulary().retirements().front();
  const index::Word flipped{static_cast<uint64_t>(plan.word()) ^ 1};
  dht::Dht& first_holder = cluster.holders_of(flipped).at(0)->node->dht();
  dht::Batch batch;
  batch.add({flipped, storage::kEndingName, first_holder.next_version(flipped), index::Ending{plan}.bytes()});
  ASSERT_TRUE(simulation.world.run(first_holder.write_as_first_holder(batch)));
  simulation.world.run_for(3min);
  EXPECT_EQ(cluster.why_unsettled_beyond([](Peer& /*peer*/) { return Cluster::Stuck{.handovers = 1}; }), std::nullopt);
  expect_open_bug("a-misfiled-ending-never-ends", !cluster.why_unsettled());
}

class FlippedBitsAtAHub : public FlippedBits {
 protected:
  FlippedBitsAtAHub() : FlippedBits({.hubs_from_peers = 0, .index = {.split_at = 60}}) {}
};

INSTANTIATE_TEST_SUITE_P(Peers, FlippedBitsAtAHub, ::testing::Values(100));

TEST_P(FlippedBitsAtAHub, SpoilNoPostingThatItCarries) {
  work_for(2min, 100);
  EXPECT_EQ(count_postings_without_three_copies(), 0);
}

}  // namespace
}  // namespace mosaic::simulator
