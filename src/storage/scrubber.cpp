#include "storage/scrubber.h"

namespace mosaic::storage {
namespace {

constexpr uint64_t kBytesPerMicrosecond = 8;

}  // namespace

Scrubber::Scrubber(Runtime& runtime, Contents& contents, const StoreOptions& options, std::function<void()> on_damage)
    : runtime_(runtime), contents_(contents), options_(options), on_damage_(std::move(on_damage)) {
  running_.spawn(run());
}

Task<> Scrubber::run() {
  for (;;) {
    co_await Sleep(runtime_.clock, runtime_.random.jitter(options_.scrub_interval));
    const Contents::Lists& lists = contents_.lists();
    for (auto listed = lists.begin(); listed != lists.end();) {
      const dht::Key word = listed->first;
      co_await scrub_list(word);
      listed = lists.upper_bound(word);
    }
    co_await scrub_values();
  }
}

Task<> Scrubber::scrub_list(dht::Key word) {
  // Weak, so that a slow pass does not keep merged segments on the disk.
  const std::vector<std::weak_ptr<const Segment>> segments(contents_.list(word)->segments().begin(),
                                                           contents_.list(word)->segments().end());
  const std::shared_ptr<const CellTree> tree = contents_.list(word)->tree();
  const bool tree_intact = co_await examine([tree] { return tree->file_intact(); });
  if (PostingList* list = contents_.list(word); !tree_intact && list != nullptr && list->tree() == tree) {
    list->wear().tree_file_damaged = true;
    on_damage_();
  }
  for (const std::weak_ptr<const Segment>& weak : segments) {
    if (const std::shared_ptr<const Segment> segment = weak.lock()) {
      co_await Sleep(runtime_.clock, Duration(segment->stored_bytes() / kBytesPerMicrosecond));
      co_await runtime_.workers.run([segment] { segment->verify(); });
    }
    if (PostingList* list = contents_.list(word)) {
      contents_.settle_damage(*list);
    }
  }
}

Task<> Scrubber::scrub_values() {
  for (const std::weak_ptr<const StoredFile>& weak : contents_.values().stored_files()) {
    if (const std::shared_ptr<const StoredFile> file = weak.lock()) {
      co_await Sleep(runtime_.clock, Duration(file->body.size() / kBytesPerMicrosecond));
      if (!co_await examine([file] { return ValueFile::is_intact(*file); })) {
        contents_.values().suspect(file->number);
        on_damage_();
      }
    }
  }
}

Task<bool> Scrubber::examine(std::function<bool()> is_intact) {
  const auto intact = std::make_shared<bool>();
  co_await runtime_.workers.run([intact, is_intact = std::move(is_intact)] { *intact = is_intact(); });
  co_return *intact;
}

}  // namespace mosaic::storage
