// Bursts of up to five writes of every kind race on three images and two names. Some order must explain each burst.
#include <fmt/format.h>

#include <cstdlib>

#include "tests/search/records/record_network.h"
#include "tests/search/records/serial_writes.h"

namespace mosaic::search {
namespace {

using serial::Write;
using Kind = Write::Kind;

constexpr int kImages = 3;
constexpr std::array kNames = {"a", "b"};

class Bursts : public testing::TestWithParam<uint64_t> {
 protected:
  Bursts() {
    std::map<Address, Duration> delays;
    for (size_t peer = 0; peer <= RecordNetwork::kTheirs; ++peer) {
      delays[world.host(peer).address()] = random.chance(0.5) ? random.between(1ms, 40ms) : 1ms;
    }
    world.fabric().set_links(
        [delays](Address from, Address /*to*/) { return simulated::Link{.delay = delays.at(from), .jitter = 5ms}; });
  }

  void begin_family() {
    ++family_;
    state_.clear();
    for (int image = 0; image < kImages; ++image) {
      images_.at(image) = made_up_image((family_ * kImages) + image, 2);
    }
    // Ids break the ties between listings that a replacement takes over from.
    std::ranges::sort(images_, {}, id_of);
  }

  // False if a write was `busy`, since that may take effect at any time.
  bool race(double share_cut_short = 0) {
    const Duration spread = std::array{1ms, 20ms, 100ms, 300ms, 600ms}.at(random.below(5));
    std::vector<Task<Write>> racers;
    for (size_t left = 2 + random.below(4); left > 0; --left) {
      racers.push_back(send(draft(), random.between({}, spread),
                            random.chance(share_cut_short) ? random.between(5ms, 1s) : Publisher::kTimeLimit));
    }
    std::vector<Write> writes = world.run(when_all(world.clock(), std::move(racers)));
    std::ranges::sort(writes, {}, &Write::began);
    if (std::ranges::count(writes, Write::Answer::busy, &Write::answer) > 0) {
      return false;
    }
    const serial::State before = std::exchange(state_, look());
    EXPECT_TRUE(some_order_explains(before, writes, state_) || shows_a_known_bug(before, writes, state_))
        << describe(before, writes, state_);
    EXPECT_TRUE(may_lose_receipts_ || count_no_listing_twice(before, writes, state_))
        << describe(before, writes, state_);
    return true;
  }

  // Some time into the next burst, an image's first holder is cut off for long enough to be replaced.
  Task<> depose_a_first_holder() {
    may_lose_receipts_ = true;
    const Address cut = world.host(network.holders_of(id_of(images_.at(random.below(2)))).front()).address();
    co_await Sleep(world.clock(), random.between({}, 600ms));
    world.fabric().set_filter(
        [cut](Address from, Address to, std::string_view) { return (from == cut) == (to == cut); });
    co_await Sleep(world.clock(), 6s);
    world.fabric().set_filter([](Address, Address, std::string_view) { return true; });
  }

  // Removes or replaces one name. No write from before may then change it.
  void expect_a_later_write_to_stand() {
    const ListingEdit edit{name(0), "later", "", "later", false};
    const Write write{.kind = random.chance(0.5) ? Kind::replace : Kind::remove_name,
                      .slot = {0, static_cast<int>(random.below(kImages)), edit.name},
                      .edit = edit,
                      .thumbnail = "later"};
    ASSERT_NE(world.run(send(write)).answer, Write::Answer::busy);
    world.run_for(RecordNetwork::kTidyTime);
    serial::State state = look();
    for (int image = 0; image < kImages; ++image) {
      const serial::Content& content = state[{0, image, edit.name}];
      const bool is_listed = write.kind == Kind::replace && image == write.slot.image;
      EXPECT_EQ(content.label, is_listed ? std::optional(edit.applied_to({})) : std::nullopt);
      EXPECT_EQ(content.thumbnail, is_listed ? write.thumbnail : "");
    }
  }

  RecordNetwork network{GetParam()};
  simulated::World& world = network.world;
  simulated::SeededRandom& random = world.random();

 private:
  std::string name(size_t number) const { return fmt::format("{}{}", kNames.at(number), family_); }
  std::optional<std::string> draft_text(char kind) {
    if (!random.chance(0.25)) {
      return std::nullopt;
    }
    return random.chance(0.1) ? "" : fmt::format("{}{}", kind, writes_);
  }

  Write draft() {
    // With even seeds, all writes go to one name and two images.
    const bool is_focused = GetParam() % 2 == 0;
    const std::string listed = name(!is_focused && random.chance(0.2) ? 1 : 0);
    const int image = random.chance(0.5) ? 0 : 1 + static_cast<int>(!is_focused && random.chance(0.3));
    Write write{.slot = {random.chance(0.1) ? 1 : 0, image, listed}, .edit = {.name = listed}};
    auto old = state_.find(write.slot);
    old = old != state_.end() ? old : state_.find({write.slot.publisher, image});
    const std::optional<Rank> read = old != state_.end() ? std::optional(old->second.rank) : std::nullopt;
    write.kind = std::array{Kind::edit,    Kind::edit,    Kind::publish, Kind::publish, Kind::publish,    Kind::replace,
                            Kind::replace, Kind::replace, Kind::remove,  Kind::remove,  Kind::remove_name}
                     .at(random.below(11));
    if (write.kind == Kind::remove && random.chance(0.4)) {
      write.slot.name.reset();
    } else if (write.kind == Kind::remove) {
      write.only_at = random.chance(0.5) ? read : std::nullopt;
    } else if (write.kind != Kind::remove_name) {
      draft_listing(write, read);
    }
    return write;
  }

  void draft_listing(Write& write, std::optional<Rank> read) {
    ++writes_;
    ListingEdit& edit = write.edit;
    edit = {edit.name, draft_text('t'), draft_text('u'), draft_text('r')};
    edit.withdraws_thumbnail = random.chance(0.15) ? std::optional(random.chance(0.4)) : std::nullopt;
    if (write.kind != Kind::edit) {
      write.thumbnail = random.chance(0.5) ? fmt::format("T{}", writes_) : "";
      edit.unless_removed = random.chance(0.16);
      edit.unless_removed_after = edit.unless_removed && random.chance(0.5) ? read : std::nullopt;
    }
    if (write.kind == Kind::replace && random.chance(0.25)) {
      write.only_images = {static_cast<int>(random.below(kImages)), static_cast<int>(random.below(kImages))};
    }
    if (write.kind != Kind::replace && !edit.unless_removed && random.chance(0.25)) {
      edit.seen = read ? std::set{*read} : std::set<Rank>();
    }
  }

  Task<Write> send(Write write, Duration wait = {}, Duration limit = Publisher::kTimeLimit) {
    co_await Sleep(world.clock(), wait);
    write.began = world.clock().now();
    const size_t peer = write.slot.publisher == 1 ? RecordNetwork::kTheirs : random.below(RecordNetwork::kTheirs);
    const Outcome<size_t> count = co_await send_to(peer, write, network.in(limit, peer));
    write.ended = world.clock().now();
    if (count) {
      write.count = *count;
    } else {
      write.answer = count.failure().kind == Failure::Kind::busy ? Write::Answer::busy : Write::Answer::not_found;
      write.message = count.failure().message;
    }
    co_return write;
  }

  template <typename T>
  static Task<Outcome<size_t>> counting(Task<Outcome<T>> request, size_t T::* count) {
    const Outcome<T> outcome = co_await request;
    if (!outcome) {
      co_return outcome.failure();
    }
    co_return count != nullptr ? (*outcome).*count : 0;
  }

  Task<Outcome<size_t>> send_to(size_t peer, const Write& write, Time deadline) {
    Publisher& publisher = network.node(peer).publisher();
    vision::Features image = images_.at(write.slot.image);
    image = random.chance(0.4) ? with_keypoints(image) : image;
    image.thumbnail = write.thumbnail;
    const ImageId id = id_of(image);
    std::optional<std::set<ImageId>> only;
    if (write.only_images) {
      only.emplace();
      std::ranges::for_each(*write.only_images, [&](int other) { only->insert(id_of(images_.at(other))); });
    }
    switch (write.kind) {
      case Kind::publish:
        return counting<ImageId>(publisher.publish(image, write.edit, deadline), nullptr);
      case Kind::replace:
        return counting(publisher.replace(image, write.edit, deadline, only), &Published::replaced);
      case Kind::edit:
        return counting(publisher.amend(id, write.edit, deadline), &Published::replaced);
      case Kind::remove:
        return counting(write.only_at ? publisher.supersede(id, *write.slot.name, *write.only_at, deadline)
                                      : publisher.remove(id, write.slot.name, deadline),
                        &Removal::removed);
      case Kind::remove_name:
        break;
    }
    return counting(publisher.remove_named(*write.slot.name, deadline), &Removal::removed);
  }

  serial::State look() {
    serial::State state;
    for (const int publisher : {0, 1}) {
      for (int image = 0; image < kImages; ++image) {
        look_at(publisher, image, state);
      }
    }
    expect_catalogue_to_show(state);
    return state;
  }

  void expect_catalogue_to_show(const serial::State& state) {
    std::map<ImageId, Label> in_records;
    for (const auto& [slot, content] : state) {
      if (slot.publisher == 0 && slot.name == name(0) && content.label) {
        in_records[id_of(images_.at(slot.image))] = *content.label;
      }
    }
    Node& node = network.node(0);
    const Outcome<CataloguePage> page =
        world.run(node.catalogues().list({.publisher = node.publisher().id(), .name = name(0)}, network.in(10s, 0)));
    std::map<ImageId, Label> in_catalogue;
    for (const CatalogueItem& item : page->items) {
      in_catalogue[item.id] = item.label;
    }
    EXPECT_EQ(in_catalogue, in_records) << describe({}, {}, state);
  }

  void look_at(int publisher, int image, serial::State& state) {
    const size_t peer = RecordNetwork::kOurs + publisher;
    Node& node = network.node(peer);
    const ImageId id = id_of(images_.at(image));
    const OwnState own = world.run(node.publisher().read_own(id, std::nullopt, network.in(10s, peer)))->own;
    if (own.removed_at) {
      state[{publisher, image}] = {.rank = *own.removed_at};
    }
    for (const std::string& listed : {name(0), name(1)}) {
      if (const OwnListing* live = own.find(listed)) {
        const auto thumbnail = world.run(node.thumbnail(id, node.publisher().id(), listed, network.in(10s, peer)));
        EXPECT_EQ(static_cast<bool>(thumbnail), live->has_thumbnail);
        state[{publisher, image, listed}] = {live->label, thumbnail ? *thumbnail : "", live->rank};
      } else if (std::ranges::count(own.ended, layout::tag_of(listed), &OwnEnding::name) > 0) {
        state[{publisher, image, listed}] = {.rank = *rank_of_ending(own, listed)};
      }
    }
  }

  std::array<vision::Features, kImages> images_;
  serial::State state_;
  uint32_t family_ = 0;
  size_t writes_ = 0;
  // See journal/bugs/racing-removals-both-count.md.
  bool may_lose_receipts_ = false;
};

TEST_P(Bursts, EndAsSomeOrderOfTheirWritesWould) {
  constexpr int kBursts = 200;
  int busy = 0;
  begin_family();
  for (int burst = 0; burst < kBursts; ++burst) {
    const bool was_judged = race();
    busy += was_judged ? 0 : 1;
    if (!was_judged || random.chance(0.1)) {
      begin_family();
    }
  }
  EXPECT_LT(busy, kBursts / 5);
}

TEST_P(Bursts, ThatAreCutShortOverrideNoLaterWrite) {
  for (int family = 0; family < 30; ++family) {
    begin_family();
    while (race(0.3)) {
    }
    expect_a_later_write_to_stand();
  }
}

TEST_P(Bursts, EndAsSomeOrderWouldWhileAFirstHolderIsDeposed) {
  for (int family = 0; family < 15; ++family) {
    do {
      begin_family();
    } while (!race());
    TaskScope fault;
    fault.spawn(depose_a_first_holder());
    const bool was_judged = race();
    world.run_for(RecordNetwork::kTidyTime);
    if (!was_judged) {
      expect_a_later_write_to_stand();
    }
  }
}

// BURST_SEEDS asks for more, in a search by hand.
uint64_t seed_count() {
  const char* wanted = std::getenv("BURST_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return wanted != nullptr ? std::stoull(wanted) : 4;
}

INSTANTIATE_TEST_SUITE_P(Seeds, Bursts, testing::Range<uint64_t>(1, 1 + seed_count()));

}  // namespace
}  // namespace mosaic::search
