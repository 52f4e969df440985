#include "search/records/repair_marks.h"

#include "search/records/layout.h"

namespace mosaic::search {

namespace {

std::string name_of_mark(RepairStep step, const Rebuild& rebuild) {
  std::string name(1, layout::kRepairKind);
  append(name, step);
  append(name, rebuild.range.depth);
  append(name, rebuild.era);
  append(name, rebuild.id);
  return name;
}

}  // namespace

std::optional<Rebuild> RepairMarks::rebuild_at(dht::Key key) const {
  const std::optional<dht::Holding> held = dht_.holding(key);
  if (!held || dht::era_of(held->epoch) == 0) {
    return std::nullopt;
  }
  return Rebuild{held->range, dht::era_of(held->epoch), held->rebuild};
}

bool RepairMarks::lacks(RepairStep step, dht::Key key) {
  const std::optional<Rebuild> rebuild = rebuild_at(key);
  return (rebuild && !has_taken(step, *rebuild)) || awaits_hand_in(key);
}

bool RepairMarks::awaits_names(dht::Key key) {
  const std::optional<Rebuild> rebuild = rebuild_at(key);
  return rebuild && !has_taken(RepairStep::names, *rebuild);
}

bool RepairMarks::has_taken(RepairStep step, const Rebuild& rebuild) {
  if (taken_.contains({rebuild, step})) {
    return true;
  }
  Rebuild around = rebuild;
  for (uint8_t depth = 0; depth <= rebuild.range.depth; ++depth) {
    around.range = dht::Range::around(rebuild.range.first, depth);
    if (store_.version_of(around.range.first, name_of_mark(step, around))) {
      taken_.emplace(rebuild, step);
      return true;
    }
  }
  return false;
}

// It has no value, so that a full holder takes it too.
dht::Batch RepairMarks::mark(RepairStep step, const Rebuild& rebuild) {
  dht::Batch batch;
  batch.add({rebuild.range.first, name_of_mark(step, rebuild), dht::just_after(dht::Version::none), {}});
  return batch;
}

}  // namespace mosaic::search
