#include "search/notes/notes.h"

#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

using Values = std::map<std::string, std::string>;

constexpr size_t kOurs = RecordNetwork::kOurs;
constexpr size_t kTheirs = RecordNetwork::kTheirs;
constexpr const char* kKind = "a private kind";

std::vector<Note> notes_of(const Values& values) {
  std::vector<Note> notes;
  for (const auto& [key, value] : values) {
    notes.push_back({kKind, key, value});
  }
  return notes;
}

struct NoteNetwork : RecordNetwork {
  using RecordNetwork::RecordNetwork;

  void put(size_t peer, const Values& values) {
    EXPECT_FALSE(world.run(node(peer).notes().put(notes_of(values), in(10s, peer))));
  }

  size_t absorb(const dht::Batch& entries) {
    return *world.run(node(kTheirs).notes().absorb(entries, in(10s, kTheirs)));
  }

  // Nothing if a page was busy.
  std::optional<Values> notes_at(size_t peer = kOurs) {
    Values values;
    for (std::optional after = NoteHash{}; after;) {
      const Outcome<NotePage> page = world.run(node(peer).notes().list(kKind, *after, in(5s, peer)));
      if (!page) {
        return std::nullopt;
      }
      for (const Note& note : page->notes) {
        EXPECT_TRUE(values.emplace(note.key, note.value).second) << note.key;
      }
      after = page->next;
    }
    return values;
  }

  // Every holder's copy.
  dht::Batch backup() {
    dht::Batch entries;
    for (size_t peer = 0; peer < kHolders; ++peer) {
      node(peer).store().scan({}, "", dht::Range().last(), [&](const dht::Entry& entry) {
        if (entry.name.starts_with(kNoteKind)) {
          entries.add(entry);
        }
        return true;
      });
    }
    return entries;
  }
};

TEST(Notes, AreReadOnlyByTheirPublisher) {
  NoteNetwork network;
  network.put(0, {{"a private key", "a private value"}});
  network.put(kTheirs, {{"a private key", "another private value"}});
  EXPECT_EQ(network.notes_at(kOurs), Values({{"a private key", "a private value"}}));
  EXPECT_EQ(network.notes_at(kTheirs), Values({{"a private key", "another private value"}}));
  EXPECT_FALSE(network.backup().empty());
  EXPECT_EQ(network.backup().bytes().find("private"), std::string::npos);
}

TEST(Notes, OfOneShardMayTakeManyMessages) {
  NoteNetwork network;
  const NoteSealer sealer(RecordNetwork::kOurKey);
  Values values;
  for (int number = 0; values.size() < 200; ++number) {
    std::string key = std::to_string(number);
    key.resize(Note::kMaxKeyBytes, ' ');
    if (const uint8_t shard = sealer.name_of(kKind, key).hash[0]; shard == 7 || shard == 255) {
      values[key] = std::string(Note::kMaxValueBytes, 'v');
    }
  }
  network.put(kOurs, values);
  EXPECT_TRUE(network.notes_at() == values);

  const dht::Batch backup = network.backup();
  network.world.host(kOurs).clock().set_calendar_error(-1h);
  for (auto& [key, value] : values) {
    value.front() = 'w';
  }
  network.put(kOurs, values);
  EXPECT_EQ(network.absorb(backup), 0);
  EXPECT_TRUE(network.notes_at() == values);
}

TEST(Notes, ThatCannotBeReadAreBusyAndNotMissing) {
  NoteNetwork network;
  network.put(kOurs, {{"a", "1"}});
  for (const size_t holder : network.holders_of({(*network.backup().begin()).key})) {
    network.crash(holder);
  }
  EXPECT_EQ(network.notes_at(), std::nullopt);
  EXPECT_FALSE(network.world.run(network.node(kOurs).notes().find(kKind, "a", network.in(5s, kOurs))));
}

TEST(Notes, OfAClientThatGaveUpAreDropped) {
  NoteNetwork network;
  const WriteLimit limit(network.in(10s, kOurs), [] { return false; });
  EXPECT_TRUE(network.world.run(network.node(kOurs).notes().put(notes_of({{"a", "late"}}), limit)));
  EXPECT_EQ(network.notes_at(), Values());
}

TEST(Notes, FromAFastCalendarLoseToLaterOnesAlsoAfterARestore) {
  NoteNetwork network;
  network.world.host(kOurs).clock().set_calendar_error(24h * 365);
  network.put(kOurs, {{"changed", "old"}, {"deleted", "old"}});
  const dht::Batch backup = network.backup();
  network.put(0, {{"changed", "new"}, {"deleted", ""}});
  EXPECT_EQ(network.absorb(backup), 0);
  EXPECT_EQ(network.notes_at(), Values({{"changed", "new"}}));
}

TEST(Notes, OfTwoPastsMergeByTimeAndNotByVersion) {
  NoteNetwork busy(1);
  NoteNetwork quiet(2);
  for (int i = 0; i < 20; ++i) {
    busy.put(kOurs, {{"both", "earlier"}, {"deleted", "earlier"}, {"busy", "1"}});
  }
  quiet.world.run_for(1min);
  quiet.put(kOurs, {{"both", "later"}, {"deleted", ""}, {"quiet", "2"}});
  const dht::Batch of_busy = busy.backup();
  dht::Batch of_both = quiet.backup();
  EXPECT_EQ(busy.absorb(of_both), 3);
  EXPECT_EQ(quiet.absorb(of_busy), 1);
  of_both.add(of_busy);
  NoteNetwork fresh(3);
  EXPECT_EQ(fresh.absorb(of_both), 4);
  for (NoteNetwork* network : {&busy, &quiet, &fresh}) {
    EXPECT_EQ(network->notes_at(), Values({{"both", "later"}, {"busy", "1"}, {"quiet", "2"}}));
  }
}

Task<bool> put_after(NoteNetwork* network, Duration wait, Values values) {
  co_await Sleep(network->world.clock(), wait);
  co_return !co_await network->node(kOurs).notes().put(notes_of(values), network->in(10s, kOurs));
}

Task<bool> absorb_after(NoteNetwork* network, Duration wait, dht::Batch entries) {
  co_await Sleep(network->world.clock(), wait);
  co_return static_cast<bool>(co_await network->node(kTheirs).notes().absorb(entries, network->in(10s, kTheirs)));
}

dht::Batch entry_of(const Note& note, const PublisherSeed& signer, uint64_t stamp) {
  const NoteSealer ours(RecordNetwork::kOurKey);
  const NoteName name = ours.name_of(note.kind, note.key);
  dht::Batch batch;
  batch.add({name.key(ours.publisher()), bytes_of(name), dht::Version::final, NoteSealer(signer).seal(note, stamp)});
  return batch;
}

TEST(Notes, ThatAreSavedDuringARestoreStand) {
  NoteNetwork network;
  Values expected;
  for (Duration lead = -2ms; lead <= 2ms; lead += 20us) {
    const std::string key = std::to_string(lead.count());
    expected[key] = "new";
    std::vector<Task<bool>> racers;
    racers.push_back(put_after(&network, 2ms + lead, {{key, "new"}}));
    racers.push_back(absorb_after(&network, 2ms, entry_of({kKind, key, "old"}, RecordNetwork::kOurKey, 1)));
    EXPECT_EQ(network.world.run(when_all(network.world.clock(), std::move(racers))), std::vector(2, true));
  }
  EXPECT_EQ(network.notes_at(), expected);
}

constexpr std::optional<Failure::Kind> kSaved;

Task<std::optional<Failure::Kind>> change_after(NoteNetwork* network, size_t peer, Duration wait, Note note) {
  co_await Sleep(network->world.clock(), wait);
  std::vector<Note> notes(1, note);
  const std::optional<Failure> failure = co_await network->node(peer).notes().put(notes, network->in(10s, peer));
  co_return failure ? std::optional(failure->kind) : kSaved;
}

TEST(Notes, OfTwoChangesOfOneValueExactlyOneIsSaved) {
  NoteNetwork network;
  network.world.host(kOurs).clock().set_calendar_error(1h);
  Values expected;
  for (Duration lead = -2ms; lead <= 2ms; lead += 40us) {
    const std::string key = std::to_string(lead.count());
    for (int round = 0; round < 3; ++round) {
      const std::string was = expected[key];
      std::vector<Task<std::optional<Failure::Kind>>> racers;
      racers.push_back(change_after(&network, kOurs, 2ms + lead, {kKind, key, was + "a", was}));
      racers.push_back(change_after(&network, 0, 2ms, {kKind, key, was + "b", was}));
      const auto failures = network.world.run(when_all(network.world.clock(), std::move(racers)));
      ASSERT_EQ(std::ranges::count(failures, kSaved), 1) << key;
      ASSERT_EQ(std::ranges::count(failures, Failure::Kind::not_found), 1) << key;
      expected[key] += failures[0] ? "b" : "a";
    }
  }
  EXPECT_EQ(network.notes_at(), expected);
}

TEST(Notes, ThatAreChangedWhileHoldersDieLoseNoAcknowledgedChange) {
  NoteNetwork network;
  network.put(kOurs, {{"a", "-"}});
  const dht::Key key = (*network.backup().begin()).key;
  for (int death = 0; death < 2; ++death) {
    const std::string was = network.notes_at().value().at("a");
    network.crash(network.holders_of({key}).front());
    std::vector<Task<std::optional<Failure::Kind>>> racers;
    for (const char mark : {'a', 'b', 'c'}) {
      racers.push_back(change_after(&network, kOurs, 0ms, {kKind, "a", was + mark, was}));
    }
    const auto failures = network.world.run(when_all(network.world.clock(), std::move(racers)));
    ASSERT_EQ(std::ranges::count(failures, kSaved), 1);
    const auto winner = static_cast<char>('a' + (std::ranges::find(failures, kSaved) - failures.begin()));
    network.world.run_for(1min);
    EXPECT_EQ(network.notes_at(), Values({{"a", was + winner}}));
  }
}

TEST(Notes, ToWhichARestoreYieldsOutliveTheFirstHolder) {
  NoteNetwork network;
  const dht::Batch restored = entry_of({kKind, "a", "restored"}, RecordNetwork::kOurKey, 1);
  const dht::Batch sealed = entry_of({kKind, "a", "unacknowledged"}, RecordNetwork::kOurKey, 2);
  dht::Entry entry = *sealed.begin();
  const size_t first_holder = network.holders_of({entry.key}).front();
  entry.version = network.node(first_holder).dht().next_version(entry.key);
  dht::Batch unacknowledged;
  unacknowledged.add(entry);
  ASSERT_TRUE(network.node(first_holder).store().apply(unacknowledged));

  EXPECT_EQ(network.absorb(restored), 0);
  network.crash(first_holder);
  network.world.run_for(10s);
  EXPECT_EQ(network.notes_at(), Values({{"a", "unacknowledged"}}));
}

TEST(Notes, ThatTheirPublisherDidNotSignAreRefused) {
  NoteNetwork network;
  network.put(kOurs, {{"a", "ours"}});
  const uint64_t far_ahead = uint64_t{1} << 60;
  std::string damaged = entry_of({kKind, "a", "damaged"}, RecordNetwork::kOurKey, far_ahead).bytes();
  damaged.back() ^= 1;
  for (const dht::Batch& forged :
       {entry_of({kKind, "a", "theirs"}, RecordNetwork::kTheirKey, far_ahead), *dht::Batch::parse(damaged)}) {
    EXPECT_EQ(network.absorb(forged), 0);
    const dht::WriteOptions options{.deadline = network.in(10s, kTheirs)};
    EXPECT_EQ(network.world.run(network.node(kTheirs).dht().write(forged, options)).refusals.size(), 1);
  }
  EXPECT_EQ(network.notes_at(), Values({{"a", "ours"}}));
}

}  // namespace
}  // namespace mosaic::search
