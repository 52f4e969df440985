#include "search/records/done_marks.h"

namespace mosaic::search {

namespace {

constexpr Duration kDelay = 2s;
constexpr Duration kTimeLimit = 10s;

}  // namespace

std::set<dht::Version> DoneMarks::unsaved(ImageId id) const {
  std::set<dht::Version> versions;
  for (auto mark = unsaved_.lower_bound({id.key, dht::Version::none}); mark != unsaved_.end() && mark->first == id.key;
       ++mark) {
    versions.insert(mark->second);
  }
  return versions;
}

void DoneMarks::add(ImageId id, layout::Slot slot, dht::Version version, bool at_once, std::string_view have_hit) {
  dht::Batch mark;
  mark.add({id.key, layout::slot_name(layout::kDoneKind, id, slot), version, {}});
  if (!have_hit.empty()) {
    mark.add({id.key, layout::slot_name(layout::kHitKind, id, slot), version, bytes_of(layout::tag_of(have_hit))});
    at_once = true;
  }
  unsaved_.emplace(id.key, version);
  if (at_once) {
    tasks_.spawn(save(std::move(mark), false));
    return;
  }
  if (waiting_.empty()) {
    tasks_.spawn(send_soon());
  }
  waiting_.add(mark);
}

Task<> DoneMarks::send_soon() {
  co_await Sleep(clock_, kDelay);
  co_await save(std::exchange(waiting_, {}), true);
}

Task<> DoneMarks::save(dht::Batch marks, bool through_hubs) {
  // A mark that is lost only costs a publish's postings being written twice.
  co_await dht_.write(marks, {.deadline = clock_.now() + kTimeLimit, .through_hubs = through_hubs});
  for (const dht::Entry& mark : marks) {
    unsaved_.erase({mark.key, mark.version});
  }
}

}  // namespace mosaic::search
