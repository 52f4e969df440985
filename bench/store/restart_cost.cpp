// What one store costs to open and to sum up, at sizes of which a machine cannot hold a whole network.
//
//   restart_cost FOLDER IMAGES   fills an empty folder, at 57 kB an image, or else opens it with nothing cached
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <random>

#include "runtime/real/process.h"
#include "storage/disk_store.h"

namespace mosaic::storage {
namespace {

constexpr uint16_t kPostingsOfAnImage = 300;
// For lists of about two million postings.
constexpr uint64_t kImagesForEachList = 7000;
constexpr uint64_t kImagesInASync = 16;

struct Settings {
  std::filesystem::path data;
  uint64_t images = 0;
  uint64_t removed_in_100 = 1;
};

dht::Key key_of(uint64_t number, uint64_t kind) { return dht::Key{hash64(bytes_of(number), kind)}; }

// With the names and sizes of a record's entries and a catalogue's.
dht::Batch entries_of(uint64_t image, bool is_removal, uint64_t lists) {
  const dht::Key key = key_of(image, 'i');
  const dht::Version version{(2 * image) + (is_removal ? 3U : 2U)};
  dht::Batch batch;
  std::mt19937_64 random(image);
  for (uint16_t ordinal = 0; ordinal < kPostingsOfAnImage; ++ordinal) {
    std::array<uint64_t, sizeof(vision::Code) / sizeof(uint64_t)> code{};
    std::ranges::generate(code, [&] { return random() & 0x3f3f'3f3f'3f3f'3f3f; });
    const PostingValue value{.code = std::bit_cast<vision::Code>(code)};
    Posting{{key, ordinal}, version, is_removal ? std::nullopt : std::optional(value)}.add_to(
        batch, key_of((image + (ordinal * lists / kPostingsOfAnImage)) % lists, 'w'));
  }
  const auto add = [&](dht::Key at, char kind, size_t tags, size_t value_bytes) {
    std::string name(1, kind);
    for (size_t tag = 0; tag < tags; ++tag) {
      append(name, key_of(image, tag));
    }
    batch.add({at, name, version, std::string(is_removal ? 0 : value_bytes, kind)});
  };
  add(key, 's', 1, 12);
  add(key, 'b', 1, kPostingsOfAnImage * sizeof(PostingValue));
  add(key, 'a', 1, 100);
  add(key, 'l', 3, 160);
  add(key, 'd', 3, 0);
  add(key_of(image % 1024, 'c'), 'c', 5, 80);
  return batch;
}

struct Usage {
  static Usage now() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    const auto seconds = [](timeval time) {
      return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_usec) / 1e6);
    };
    return {std::chrono::steady_clock::now(), seconds(usage.ru_utime) + seconds(usage.ru_stime),
            usage.ru_inblock * 512};
  }

  void print_since(std::string_view what, uint64_t stored_bytes) const {
    const Usage end = now();
    const auto read = static_cast<double>(end.read_bytes - read_bytes);
    fmt::print("{}: {:.2f} s, {:.2f} s of CPU, {:.1f} MB read ({:.2f}%)\n", what,
               std::chrono::duration<double>(end.at - at).count(), end.cpu_seconds - cpu_seconds, read / 1e6,
               100 * read / static_cast<double>(stored_bytes));
  }

  std::chrono::steady_clock::time_point at;
  double cpu_seconds = 0;
  int64_t read_bytes = 0;
};

Task<> rest(Clock& clock, DiskStore& store) {
  for (uint64_t written = 0; std::exchange(written, store.totals().bytes_written) != store.totals().bytes_written;) {
    co_await Sleep(clock, 15s);
  }
}

Task<> fill(Clock& clock, DiskStore& store, const Settings& settings) {
  const uint64_t lists = (settings.images / kImagesForEachList) + 1;
  for (const bool is_removal : {false, true}) {
    const uint64_t images = is_removal ? settings.images * settings.removed_in_100 / 100 : settings.images;
    for (uint64_t image = 0; image < images; ++image) {
      check(store.apply(entries_of(image, is_removal, lists)), "the disk has room");
      check(image % kImagesInASync != 0 || co_await store.sync(), "the disk works");
    }
    co_await rest(clock, store);
  }
}

void evict(const std::filesystem::path& folder) {
  for (const std::filesystem::directory_entry& file : std::filesystem::directory_iterator(folder)) {
    const int handle = open(file.path().c_str(), O_RDONLY | O_CLOEXEC);
    posix_fadvise(handle, 0, 0, POSIX_FADV_DONTNEED);
    close(handle);
  }
}

Task<> measure(real::Process& process, Settings settings) {
  evict(settings.data);
  const Usage start = Usage::now();
  DiskStore store(process.runtime(), {.max_disk_bytes = uint64_t{1} << 40});
  if (store.totals().postings == 0) {
    co_await fill(process.runtime().clock, store, settings);
    start.print_since("filled", store.totals().disk_bytes);
  } else {
    start.print_since("opened", store.totals().disk_bytes);
    const Usage opened = Usage::now();
    for (dht::Digest digest{.next = dht::Position{}}; digest.next;) {
      digest = store.digest({*digest.next, dht::Position::after(dht::Range().last())}, dht::Store::kAnyBytes);
    }
    opened.print_since("summed", store.totals().disk_bytes);
  }
  fmt::print("{} postings, {:.2f} GB in {} files\n", store.totals().postings,
             static_cast<double>(store.totals().disk_bytes) / 1e9,
             std::distance(std::filesystem::directory_iterator(settings.data), {}));
  process.runtime().clock.post([&process] { process.stop(); });
}

}  // namespace
}  // namespace mosaic::storage

int main(int argc, char** argv) try {
  mosaic::storage::Settings settings;
  CLI::App app("Times the opening of one store, and its digest");
  app.add_option("folder", settings.data)->required();
  app.add_option("images", settings.images)->required();
  app.add_option("--removed", settings.removed_in_100, "The percentage of images to remove again")
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  mosaic::real::Process process({.data = settings.data, .listen = mosaic::Address::parse("127.0.0.1:0").value()});
  mosaic::TaskScope scope;
  scope.spawn(mosaic::storage::measure(process, settings));
  process.run();
} catch (const std::exception& error) {
  std::fputs(fmt::format("restart_cost: {}\n", error.what()).c_str(), stderr);
  return 1;
}
