#include "tests/index/index_network.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "dht/directory/directory.h"
#include "dht/era.h"
#include "index/postings/lookups.h"

namespace mosaic::index {
namespace {

constexpr dht::Version kPublished{1};
constexpr dht::Version kRemoved{2};
constexpr Duration kWritePatience = 2min;

}  // namespace

IndexPeer::IndexPeer(simulated::Host& host, const dht::Options& dht_options, const IndexOptions& options)
    : runtime(host.runtime()),
      rpc(runtime, {}, host.address()),
      store(runtime, {.min_free_bytes = 0, .log_file_bytes = 131072}),
      dht(runtime, rpc, store, dht_options),
      index(runtime, rpc, dht, store, options) {}

Task<std::vector<std::optional<storage::Nearest>>> IndexPeer::look_up(std::vector<vision::Code> codes,
                                                                      Duration patience) {
  std::vector<std::optional<storage::Nearest>> answers(codes.size());
  std::optional<Lookups> lookups;
  dht::ReadSession session(
      dht.reads(), runtime.clock.now() + patience,
      [&](uint64_t tag, std::optional<std::string_view> answer) { lookups->on_read(tag, answer); });
  lookups.emplace(index, session, [&](uint32_t lookup, const storage::Nearest* answer) {
    if (answer != nullptr) {
      answers[lookup] = *answer;
    }
  });
  for (const vision::Code& code : codes) {
    lookups->add({.word = index.vocabulary().quantize(code).word, .code = code});
  }
  co_await session.finish();
  co_return answers;
}

IndexNetwork::IndexNetwork(uint64_t seed, size_t peer_count, IndexOptions options, size_t peers_together,
                           size_t peers_on_each)
    : world(seed),
      options_(options),
      peers_together_(peers_together),
      peers_on_each_(peers_on_each),
      peers_(peer_count) {
  for (size_t number = 0; number < peer_count; ++number) {
    world.add_host();
  }
  dht::Options founder = dht_options(0);
  founder.founding_peers = peer_count;
  peers_[0] = std::make_unique<IndexPeer>(world.host(0), founder, options_);
  for (size_t number = 1; number < peer_count; ++number) {
    start(number);
  }
  settle();
}

dht::Options IndexNetwork::dht_options(size_t number) {
  dht::Options options{.machine = "m" + std::to_string(number < peers_together_ ? 0 : number / peers_on_each_)};
  for (size_t contact = 0; contact < 3; ++contact) {
    options.contacts.push_back(world.host(contact).address());
  }
  return options;
}

std::vector<size_t> IndexNetwork::running() const {
  std::vector<size_t> numbers;
  for (size_t number = 0; number < peers_.size(); ++number) {
    if (peers_[number]) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

size_t IndexNetwork::any_peer() {
  const std::vector<size_t> numbers = running();
  return numbers[world.random().below(numbers.size())];
}

std::optional<size_t> IndexNetwork::first_holder(Word word) {
  for (const size_t number : running()) {
    if (peer(number).dht.leads(word)) {
      return number;
    }
  }
  return std::nullopt;
}

void IndexNetwork::cut_power(size_t number) {
  world.host(number).power_cut([&] { peers_[number].reset(); });
}

void IndexNetwork::start(size_t number) {
  peers_[number] = std::make_unique<IndexPeer>(world.host(number), dht_options(number), options_);
}

dht::Key IndexNetwork::begin_publish(size_t via, std::vector<vision::Code> codes) {
  const dht::Key image{world.random()()};
  publishes_.spawn(publishing(via, image, std::move(codes)));
  return image;
}

Task<> IndexNetwork::publishing(size_t via, dht::Key image, std::vector<vision::Code> codes) {
  std::vector<storage::PostingValue> values;
  values.reserve(codes.size());
  for (const vision::Code& code : codes) {
    values.push_back({code, {}});
  }
  IndexPeer& at = peer(via);
  // Words refuse a publish whose version is from before a recovery.
  const dht::Era era = dht::era_of(at.dht.directory().route(image).value_or(dht::Route{}).epoch);
  const bool saved = co_await at.index.save(image, std::max(kPublished, dht::dawn_of(era)), values, {},
                                            {.deadline = at.runtime.clock.now() + kWritePatience});
  EXPECT_TRUE(saved);
  if (saved) {
    images[image] = std::move(codes);
  }
}

void IndexNetwork::finish_publishes() {
  ASSERT_TRUE(world.run_until([this] { return publishes_.size() == 0 && proposals_.size() == 0; }));
}

void IndexNetwork::publish(const std::vector<vision::Code>& codes, size_t per_image) {
  for (size_t first = 0; first < codes.size(); first += per_image) {
    const auto image = std::span(codes).subspan(first, std::min(per_image, codes.size() - first));
    begin_publish(any_peer(), {image.begin(), image.end()});
    finish_publishes();
  }
}

void IndexNetwork::remove(dht::Key image) {
  IndexPeer& at = peer(any_peer());
  EXPECT_TRUE(world.run(
      at.index.erase(image, kRemoved, images.at(image), {}, {.deadline = at.runtime.clock.now() + kWritePatience})));
  images.erase(image);
}

void IndexNetwork::begin_proposal(size_t via, std::vector<Plan> plans) {
  proposals_.spawn([](IndexPeer* at, std::vector<Plan> offered) -> Task<> {
    EXPECT_TRUE(co_await at->index.propose(std::move(offered), at->runtime.clock.now() + kWritePatience));
  }(&peer(via), std::move(plans)));
}

void IndexNetwork::settle() {
  finish_publishes();
  const auto calm = [this] {
    const uint64_t digest = peer(running().front()).index.vocabulary().digest();
    return std::ranges::all_of(running(), [&](size_t number) {
      const dht::Status ranges = peer(number).dht.status();
      const IndexStatus words = peer(number).index.status();
      return ranges.ready && ranges.repairs_in_progress == 0 && words.in_progress == 0 && words.digest == digest;
    });
  };
  // Longer than a peer takes to notice a long list or a dead holder.
  constexpr int kCalmSeconds = 6;
  for (int second = 0, calm_for = 0; calm_for < kCalmSeconds; ++second) {
    ASSERT_LT(second, 300) << "the network does not settle";
    world.run_for(1s);
    calm_for = calm() ? calm_for + 1 : 0;
  }
}

void IndexNetwork::expect_found(size_t via, size_t stride) {
  std::vector<dht::Key> owners;
  std::vector<vision::Code> asked;
  for (const auto& [image, codes] : images) {
    for (size_t ordinal = world.random().below(stride); ordinal < codes.size(); ordinal += stride) {
      owners.push_back(image);
      asked.push_back(codes[ordinal]);
    }
  }
  const std::vector<std::optional<storage::Nearest>> answers = world.run(peer(via).look_up(asked));
  size_t failed = 0;
  size_t missed = 0;
  for (size_t lookup = 0; lookup < answers.size(); ++lookup) {
    const std::optional<storage::Nearest>& answer = answers[lookup];
    failed += answer ? 0 : 1;
    missed += answer && std::ranges::count(answer->hits(), owners[lookup], &storage::Hit::image) != 1 ? 1 : 0;
  }
  EXPECT_EQ(failed, 0) << "of " << answers.size();
  EXPECT_EQ(missed, 0) << "of " << answers.size();
}

void IndexNetwork::expect_stored_exactly() {
  std::map<std::pair<Word, storage::PostingId>, size_t> copies;
  for (const size_t number : running()) {
    for (const dht::RangeStatus& held : peer(number).dht.status().ranges) {
      if (held.role != "serving") {
        continue;
      }
      peer(number).store.scan(held.range.first, "", held.range.last(), [&](const dht::Entry& entry) {
        if (const std::optional<storage::Posting> posting = storage::Posting::parse(entry); posting && posting->value) {
          ++copies[{entry.key, posting->id}];
        }
        return true;
      });
    }
  }
  const Vocabulary& vocabulary = peer(running().front()).index.vocabulary();
  size_t short_of_copies = 0;
  for (const auto& [image, codes] : images) {
    for (size_t ordinal = 0; ordinal < codes.size(); ++ordinal) {
      const auto found =
          copies.extract({vocabulary.word_for(codes[ordinal], image), {image, static_cast<uint16_t>(ordinal)}});
      short_of_copies += found && found.mapped() >= 3 ? 0 : 1;
    }
  }
  EXPECT_EQ(short_of_copies, 0);
  EXPECT_EQ(copies.size(), 0) << "postings that were removed, or are under the wrong word";
}

}  // namespace mosaic::index
