// Loads the copy set into one store on the real disk, and times writes and lookups without any network.
// A folder that is already loaded is only searched.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <fstream>
#include <map>
#include <random>

#include "runtime/hash.h"
#include "runtime/real/process.h"
#include "storage/disk_store.h"
#include "tools/load/copy_set_file.h"
#include "vision/centres.h"

namespace mosaic::storage {
namespace {

struct Settings {
  std::filesystem::path copy_set;
  std::filesystem::path data;
  std::string listen = "127.0.0.1:0";
  size_t words = 64;
  uint32_t vocabulary_words = 1;
  size_t images = 100'000;
  size_t images_per_sync = 4;
  size_t lookups_per_search = 100;
  size_t lookups_per_call = 12;
  int settle_seconds = 8;
  std::vector<int> efforts{1, 2, 4, 8, 16};
  StoreOptions store;
};

using tools::load::CopySetFile;

std::vector<vision::Code> codes_of(const CopySetFile& file, size_t image) {
  std::vector<vision::Code> codes;
  std::ranges::transform(file.image(image).descriptors, std::back_inserter(codes), vision::encode);
  return codes;
}

double microseconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return (static_cast<double>(time.tv_sec) * 1e6) + (static_cast<double>(time.tv_nsec) / 1e3);
}
double thread_time() { return microseconds(CLOCK_THREAD_CPUTIME_ID); }
double process_time() { return microseconds(CLOCK_PROCESS_CPUTIME_ID); }

double private_mebibytes() {
  std::ifstream status("/proc/self/status");
  std::string field;
  double kibibytes = 0;
  while (status >> field && field != "RssAnon:") {
  }
  status >> kibibytes;
  return kibibytes / 1024;
}

dht::Key key_of(size_t number, uint64_t kind) { return dht::Key{hash64(bytes_of(number), kind)}; }
dht::Key word_key(size_t word) { return key_of(word, 'w'); }
dht::Key image_key(size_t image) { return key_of(image, 'i'); }

vision::Centres train_words(const Settings& settings) {
  const CopySetFile collection(settings.copy_set / "collection");
  std::vector<vision::Code> sample;
  for (size_t image = 0; image < std::min(1000 + settings.words, collection.size()); ++image) {
    std::ranges::sample(codes_of(collection, image), std::back_inserter(sample), 30, std::mt19937(sample.size()));
  }
  return vision::Centres::train(sample, settings.words, 1);
}

// What a publish stores: postings by word, the parts of a record and a catalogue entry.
dht::Batch entries_of(size_t image, const std::vector<vision::Code>& codes, const vision::Centres& words) {
  std::vector<std::pair<uint32_t, uint16_t>> by_word;
  for (size_t ordinal = 0; ordinal < codes.size(); ++ordinal) {
    by_word.emplace_back(words.nearest(codes[ordinal]).index, ordinal);
  }
  std::ranges::sort(by_word);
  dht::Batch batch;
  for (const auto& [word, ordinal] : by_word) {
    Posting{{image_key(image), ordinal}, dht::Version{1}, PostingValue{.code = codes[ordinal]}}.add_to(batch,
                                                                                                       word_key(word));
  }
  const size_t body_bytes = batch.bytes().size() - (codes.size() * dht::entry_bytes(PostingName::kBytes, 0));
  const auto add = [&](dht::Key key, char kind, size_t name_bytes, size_t value_bytes) {
    batch.add({key, std::string(name_bytes, kind), dht::Version{1}, std::string(value_bytes, kind)});
  };
  add(image_key(image), 'a', 25, codes.size() * 4);
  add(image_key(image), 'b', 25, body_bytes);
  add(image_key(image), 's', 25, 12);
  add(image_key(image), 'l', 41, 160);
  add(image_key(image), 'd', 41, 0);
  add(key_of(image, 'c'), 'c', 41, 80);
  return batch;
}

Task<> load(Clock& clock, DiskStore& store, const Settings& settings, const vision::Centres& words) {
  const CopySetFile collection(settings.copy_set / "collection");
  const double start = process_time();
  const double thread_start = thread_time();
  double preparing = 0;
  double most_memory = 0;
  std::vector<double> stalls;
  for (size_t image = 0; image < settings.images; ++image) {
    const double before = thread_time();
    const dht::Batch batch = entries_of(image, codes_of(collection, image % collection.size()), words);
    most_memory = image % 100 == 0 ? std::max(most_memory, private_mebibytes()) : most_memory;
    const double prepared = thread_time();
    preparing += prepared - before;
    check(store.apply(batch), "the disk has room");
    if (image % settings.images_per_sync == 0) {
      check(co_await store.sync(), "the disk works");
    }
    stalls.push_back(thread_time() - prepared);
  }
  const size_t unsettled_segments = store.totals().segments;
  uint64_t written = 0;
  for (Time changed = clock.now(); clock.now() < changed + std::chrono::seconds(settings.settle_seconds);) {
    co_await Sleep(clock, 100ms);
    if (store.totals().bytes_written != written) {
      written = store.totals().bytes_written;
      changed = clock.now();
    }
    most_memory = std::max(most_memory, private_mebibytes());
  }

  const StoreTotals totals = store.totals();
  const auto postings = static_cast<double>(totals.postings);
  std::ranges::sort(stalls);
  fmt::print("{} postings in {} lists; {} segments after the last write, {} when settled\n", totals.postings,
             totals.lists, unsettled_segments, totals.segments);
  fmt::print("a posting: {:.2f} us of CPU ({:.2f} on the peer's thread), {:.0f} bytes written, {:.0f} on the disk\n",
             (process_time() - start - preparing) / postings, (thread_time() - thread_start - preparing) / postings,
             static_cast<double>(totals.bytes_written) / postings, static_cast<double>(totals.disk_bytes) / postings);
  fmt::print("the peer's thread for one image and all work beside it: p50 {:.0f} us, p99.9 {:.0f} us, most {:.0f} us\n",
             stalls[stalls.size() / 2], stalls[stalls.size() * 999 / 1000], stalls.back());
  fmt::print("private memory: {:.1f} MiB at most, {:.1f} MiB when settled\n", most_memory, private_mebibytes());
}

struct Query {
  dht::Key original{};
  std::vector<Lookup> lookups;
};

// Asks about the descriptors that are farthest from a border between words, as a search does.
std::vector<Query> read_queries(const Settings& settings, const vision::Centres& words) {
  const CopySetFile file(settings.copy_set / "hard");
  std::vector<Query> queries;
  for (size_t i = 0; i < file.size(); ++i) {
    std::vector<vision::Code> codes = codes_of(file, i);
    std::ranges::sort(codes, std::greater(),
                      [&](const vision::Code& code) { return words.nearest_two(code).margin(); });
    codes.resize(std::min(codes.size(), settings.lookups_per_search));
    if (file.truth(i) < settings.images) {
      Query& query = queries.emplace_back(Query{.original = image_key(file.truth(i))});
      for (const vision::Code& code : codes) {
        query.lookups.push_back(
            {.word = word_key(words.nearest(code).index), .code = code, .vocabulary_words = settings.vocabulary_words});
      }
    }
  }
  return queries;
}

void search(DiskStore& store, std::vector<Query> queries, int effort, size_t lookups_per_call) {
  const StoreTotals before = store.totals();
  std::vector<Nearest> answers(vision::kMaxDescriptors);
  const double began = microseconds(CLOCK_MONOTONIC);
  double time = 0;
  double true_hits = 0;
  double found = 0;
  for (Query& query : queries) {
    for (Lookup& lookup : query.lookups) {
      lookup.effort = static_cast<uint8_t>(effort);
    }
    const double start = thread_time();
    for (size_t first = 0; first < query.lookups.size(); first += lookups_per_call) {
      store.look_up(std::span(query.lookups).subspan(first, std::min(lookups_per_call, query.lookups.size() - first)),
                    std::span(answers).subspan(first));
    }
    time += thread_time() - start;

    std::map<dht::Key, double> votes{{dht::Key{}, 0}};
    for (const Nearest& answer : std::span(answers).first(query.lookups.size())) {
      for (const Hit& hit : answer.hits()) {
        votes[hit.image] += 1 - ((hit.distance + 1.0) / (answer.hits().back().distance + 1));
      }
      true_hits += !answer.hits().empty() && answer.hits()[0].image == query.original ? 1 : 0;
    }
    found += std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; })->first == query.original;
  }
  const auto lookups = static_cast<double>(store.totals().lookups - before.lookups);
  fmt::print(
      "effort {:2}: {:.2f} us a lookup ({:.0f} with waits for the disk), {:5.0f} signatures, "
      "original first in {:.4f} of lookups, recall {:.3f}\n",
      effort, time / lookups, (microseconds(CLOCK_MONOTONIC) - began) / lookups,
      static_cast<double>(store.totals().postings_scanned - before.postings_scanned) / lookups, true_hits / lookups,
      found / static_cast<double>(queries.size()));
}

Task<> measure(real::Process& process, const Settings& settings) {
  const vision::Centres words = train_words(settings);
  const double start = process_time();
  DiskStore store(process.runtime(), settings.store);
  if (store.totals().postings == 0) {
    co_await load(process.runtime().clock, store, settings, words);
  } else {
    fmt::print("opened {} postings in {:.0f} ms of CPU, with {:.1f} MiB of private memory\n", store.totals().postings,
               (process_time() - start) / 1000, private_mebibytes());
  }
  const std::vector<Query> queries = read_queries(settings, words);
  for (const int effort : settings.efforts) {
    search(store, queries, effort, settings.lookups_per_call);
  }
  process.runtime().clock.post([&process] { process.stop(); });
}

}  // namespace
}  // namespace mosaic::storage

int main(int argc, char** argv) try {
  mosaic::storage::Settings settings;
  CLI::App app("Times one store on the copy set");
  app.option_defaults()->always_capture_default();
  app.add_option("copy_set", settings.copy_set, "Folder with `collection` and `hard`")->required();
  app.add_option("data", settings.data, "Folder for the store")->required();
  app.add_option("--listen", settings.listen, "The runtime binds a socket, which is not used");
  app.add_option("--words", settings.words)->check(CLI::PositiveNumber);
  app.add_option("--vocabulary-words", settings.vocabulary_words, "Scan as deeply as in a network with so many words");
  app.add_option("--images", settings.images, "Beyond the collection's size, it repeats under new keys")
      ->check(CLI::PositiveNumber);
  app.add_option("--images-per-sync", settings.images_per_sync)->check(CLI::PositiveNumber);
  app.add_option("--lookups-per-search", settings.lookups_per_search);
  app.add_option("--lookups-per-call", settings.lookups_per_call)->check(CLI::PositiveNumber);
  app.add_option("--settle-seconds", settings.settle_seconds,
                 "Searching starts when the store has written nothing for this long");
  app.add_option("--efforts", settings.efforts);
  app.add_option("--log-bytes", settings.store.log_file_bytes);
  CLI11_PARSE(app, argc, argv);

  mosaic::real::Process process({.data = settings.data, .listen = mosaic::Address::parse(settings.listen).value()});
  mosaic::TaskScope scope;
  scope.spawn(mosaic::storage::measure(process, settings));
  process.run();
} catch (const std::exception& error) {
  std::fputs(fmt::format("store_bench: {}\n", error.what()).c_str(), stderr);
  return 1;
}
