#include "search/records/repair_marks.h"

#include <algorithm>

#include "dht/directory/directory.h"
#include "dht/reads/reads.h"
#include "search/records/layout.h"

namespace mosaic::search {

namespace {

constexpr dht::ServiceId kRepairService{18};
constexpr std::string_view kYes = "y";
constexpr std::string_view kNo = "n";
// The level at which this peer has seen all names repaired.
constexpr std::string_view kNamesNote = "names-repaired";
constexpr size_t kRangesAtOnce = 256;
constexpr Duration kPollPause = 200ms;

// Calls `visit` with disjoint ranges that cover `part`, and the era of each one's route.
template <typename Visitor>
void visit_routes(const dht::RouteTable& routes, dht::Range part, const Visitor& visit) {
  bool is_divided = false;
  routes.rows().ascend({static_cast<uint64_t>(part.first), static_cast<uint8_t>(part.depth + 1)},
                       [&](const dht::RouteRow& row) {
                         is_divided = part.contains(row.first);
                         return false;
                       });
  if (is_divided) {
    visit_routes(routes, part.lower_half(), visit);
    visit_routes(routes, part.upper_half(), visit);
  } else {
    const dht::RouteRow* row = routes.find(part.first);
    visit(part, row != nullptr ? dht::era_of(row->epoch) : dht::Era{0});
  }
}

std::string prefix_of(RepairStep step, dht::Range range, dht::Era era) {
  std::string name(1, layout::kRepairKind);
  append(name, step);
  append(name, range.depth);
  append(name, era);
  return name;
}

}  // namespace

RepairMarks::RepairMarks(Clock& clock, dht::Dht& dht, storage::DiskStore& store)
    : clock_(clock), dht_(dht), store_(store) {
  // The question is the name of the mark that is wanted.
  dht.reads().serve(kRepairService, {.answer = [this](dht::Key key, std::string_view question, std::string& out) {
                      ByteReader reader(question);
                      reader.take(1);
                      const auto step = reader.read<RepairStep>();
                      const auto depth = std::min(reader.read<uint8_t>(), dht::Range::kMaxDepth);
                      const auto era = reader.read<dht::Era>();
                      const auto level = reader.read<uint64_t>();
                      out += reader.ok() && find(step, dht::Range::around(key, depth), level, era) ? kYes : kNo;
                    }});
}

uint64_t RepairMarks::level() {
  const dht::RouteTable& routes = dht_.directory().routes();
  if (std::exchange(eras_counted_, routes.eras_learned()) != routes.eras_learned()) {
    uint64_t sum = 0;
    visit_routes(routes, dht::Range{}, [&](dht::Range range, dht::Era era) {
      sum += uint64_t{era} << (dht::Range::kMaxDepth - range.depth);
    });
    if (std::exchange(level_, sum) != sum) {
      taken_.clear();
    }
  }
  return level_;
}

dht::Era RepairMarks::era_at(dht::Key key) const {
  const dht::RouteRow* row = dht_.directory().routes().find(key);
  return row != nullptr ? dht::era_of(row->epoch) : dht::Era{0};
}

std::optional<dht::Range> RepairMarks::find(RepairStep step, dht::Range range, uint64_t level, dht::Era era) const {
  std::optional<dht::Range> found;
  for (int depth = range.depth; depth >= 0 && !found; --depth) {
    const dht::Range around = dht::Range::around(range.first, static_cast<uint8_t>(depth));
    const std::string prefix = prefix_of(step, around, era);
    store_.scan_names(layout::kRepairKind, around.first, around.first, [&](const dht::Entry& entry) {
      if (entry.name.starts_with(prefix) && ByteReader(entry.name.substr(prefix.size())).read<uint64_t>() >= level) {
        found = around;
      }
      return !found;
    });
  }
  return found;
}

// It has no value, so that a full holder takes it too.
dht::Batch RepairMarks::mark(RepairStep step, dht::Range range, uint64_t level, dht::Era era) {
  dht::Batch batch;
  batch.add(
      {range.first, prefix_of(step, range, era).append(bytes_of(level)), dht::just_after(dht::Version::none), {}});
  return batch;
}

Task<bool> RepairMarks::await_names(Time deadline) {
  for (;;) {
    const uint64_t wanted = level();
    const auto note = store_.notes().find(kNamesNote);
    if (wanted <= (note == store_.notes().end() ? 0 : ByteReader(note->second).read<uint64_t>())) {
      co_return true;
    }
    if (co_await have_all_taken(RepairStep::names, 0, deadline)) {
      store_.put_note(kNamesNote, bytes_of(wanted));
    } else if (clock_.now() + kPollPause >= deadline) {
      co_return false;
    } else {
      co_await Sleep(clock_, kPollPause);
    }
  }
}

Task<bool> RepairMarks::are_postings_saved(Time deadline) { return have_all_taken(RepairStep::postings, 1, deadline); }

Task<bool> RepairMarks::have_all_taken(RepairStep step, dht::Era least_era, Time deadline) {
  const uint64_t wanted = level();
  std::vector<std::pair<dht::Range, dht::Era>> open;
  visit_routes(dht_.directory().routes(), dht::Range{}, [&](dht::Range range, dht::Era era) {
    if (era >= least_era && !taken_.contains({step, range})) {
      open.emplace_back(range, era);
    }
  });
  bool all_have = true;
  dht::ReadSession session(dht_.reads(), deadline, [&](uint64_t tag, std::optional<std::string_view> answer) {
    if (answer == kYes && level() == wanted) {
      taken_.emplace(step, open[tag].first);
    } else {
      all_have = false;
    }
  });
  for (size_t next = 0; next < open.size() && all_have;) {
    for (const size_t end = std::min(open.size(), next + kRangesAtOnce); next < end; ++next) {
      const auto [range, era] = open[next];
      session.add(kRepairService, range.first, prefix_of(step, range, era).append(bytes_of(wanted)), next);
    }
    co_await session.finish();
  }
  const bool is_still_wanted = level() == wanted;
  co_return all_have&& is_still_wanted;
}

}  // namespace mosaic::search
