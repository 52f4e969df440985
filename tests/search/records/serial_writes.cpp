#include "tests/search/records/serial_writes.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>

namespace mosaic::search::serial {
namespace {

using Kind = Write::Kind;
using Answer = Write::Answer;

// No racer can have read it.
constexpr Rank kUnseen{.version = dht::Version::final};

std::optional<Content> content_at(const State& state, const Slot& slot) {
  const auto found = state.find(state.contains(slot) ? slot : Slot{slot.publisher, slot.image});
  return found != state.end() ? std::optional(found->second) : std::nullopt;
}

std::vector<Slot> live_namesakes(const State& state, const Slot& of) {
  std::vector<Slot> slots;
  for (const auto& [slot, content] : state) {
    if (content.label && slot.publisher == of.publisher && slot.name == of.name) {
      slots.push_back(slot);
    }
  }
  return slots;
}

Answer list(State& state, const Write& write) {
  const ListingEdit& edit = write.edit;
  const std::optional<Content> old = content_at(state, write.slot);
  const bool is_live = old && old->label;
  if (!is_live &&
      (write.kind == Kind::edit || (old && edit.unless_removed && old->rank != edit.unless_removed_after))) {
    return Answer::not_found;
  }
  std::vector<Slot> replaced = write.kind == Kind::replace ? live_namesakes(state, write.slot) : std::vector<Slot>();
  std::erase_if(replaced, [&](const Slot& slot) {
    return slot == write.slot || (write.only_images && !write.only_images->contains(slot.image));
  });
  std::ranges::stable_sort(replaced, {}, [&](const Slot& slot) { return state[slot].label->empty_texts().count(); });
  Label label = is_live ? *old->label : Label();
  for (const Slot& slot : replaced) {
    label.fill_from(*state[slot].label);
  }
  label = edit.applied_to(label);
  if (old && edit.has_missed(old->rank) && label != old->label) {
    return Answer::not_found;
  }
  const std::string thumbnail = write.thumbnail.empty() && is_live ? old->thumbnail : write.thumbnail;
  state[write.slot] = {label, label.thumbnail_withdrawn ? "" : thumbnail, kUnseen};
  for (const Slot& slot : replaced) {
    state[slot] = {.rank = kUnseen};
  }
  return Answer::saved;
}

Answer remove(State& state, const Write& write) {
  const std::optional<Content> old = content_at(state, write.slot);
  if (write.only_at && old && old->label && old->rank != write.only_at) {
    return Answer::not_found;
  }
  for (auto& [slot, content] : state) {
    if (Slot{slot.publisher, slot.image} == write.slot) {
      content = {.rank = kUnseen};
    }
  }
  state[write.slot] = {.rank = kUnseen};
  return Answer::saved;
}

Answer apply(State& state, const Write& write) {
  if (write.kind != Kind::remove_name) {
    return write.kind == Kind::remove ? remove(state, write) : list(state, write);
  }
  const std::vector<Slot> slots = live_namesakes(state, write.slot);
  for (const Slot& slot : slots) {
    state[slot] = {.rank = kUnseen};
  }
  // It may have met the intent of a publish that is under way.
  return slots.empty() ? write.answer : Answer::saved;
}

std::map<Slot, std::pair<Label, std::string>> shown(const State& state) {
  std::map<Slot, std::pair<Label, std::string>> listings;
  for (const auto& [slot, content] : state) {
    if (content.label) {
      listings[slot] = {*content.label, content.thumbnail};
    }
  }
  return listings;
}

std::string describe(Rank rank) { return rank.text().substr(0, 4); }

std::string describe(const Slot& slot) {
  return fmt::format("{}{}/{}", slot.publisher == 0 ? "" : "their ", slot.image, slot.name.value_or("*"));
}

std::string describe(const State& state) {
  std::string text;
  for (const auto& [slot, content] : state) {
    const std::optional<Label>& label = content.label;
    text += fmt::format("  {}@{} ", describe(slot), describe(content.rank));
    text += label ? fmt::format("({},{},{},{})", label->title, label->url, label->rights,
                                label->thumbnail_withdrawn ? "withdrawn" : content.thumbnail)
                  : "ended";
  }
  return text + "\n";
}

std::string describe(const Write& write) {
  constexpr std::array kKinds = {"publish", "replace", "edit", "remove", "remove_name"};
  const ListingEdit& edit = write.edit;
  std::string text = fmt::format("{}-{} {} {}", (write.began - Time()) / 1ms, (write.ended - Time()) / 1ms,
                                 kKinds.at(static_cast<size_t>(write.kind)), describe(write.slot));
  text += fmt::format(" ({},{},{},{})", edit.title.value_or("-"), edit.url.value_or("-"), edit.rights.value_or("-"),
                      write.thumbnail);
  text += edit.withdraws_thumbnail ? fmt::format(" thumbnail={}", !*edit.withdraws_thumbnail) : "";
  text += write.only_images ? fmt::format(" replaces={}", *write.only_images) : "";
  text += edit.unless_removed ? " unless_removed_after=" + describe(edit.unless_removed_after.value_or(Rank())) : "";
  text += edit.seen ? " seen" : "";
  text += write.only_at ? " version=" + describe(*write.only_at) : "";
  return text + (write.answer == Answer::saved ? fmt::format(" -> {}\n", write.count)
                                               : fmt::format(" -> {:.50}\n", write.message));
}

// NOLINTNEXTLINE(misc-no-recursion): as deep as a burst is long.
bool lead_to(const State& before, const std::vector<Write>& writes, const State& after) {
  for (auto first = writes.begin(); first != writes.end(); ++first) {
    State next = before;
    if (std::ranges::any_of(writes, [&](const Write& other) { return other.ended < first->began; }) ||
        apply(next, *first) != first->answer) {
      continue;
    }
    std::vector<Write> rest = writes;
    rest.erase(rest.begin() + (first - writes.begin()));
    if (lead_to(next, rest, after)) {
      return true;
    }
  }
  return writes.empty() && shown(before) == shown(after);
}

}  // namespace

bool some_order_explains(const State& before, const std::vector<Write>& writes, const State& after) {
  // A removal by name takes several steps, so a write can find the listing gone while that may still end others.
  const auto has_seen_a_step = [&](const Write& write) {
    return write.answer == Answer::not_found && write.kind != Kind::remove_name &&
           std::ranges::any_of(writes, [&](const Write& other) {
             return other.kind == Kind::remove_name && other.answer == Answer::saved &&
                    other.slot.publisher == write.slot.publisher && other.slot.name == write.slot.name &&
                    other.began < write.ended && write.began < other.ended;
           });
  };
  std::vector<Write> judged = writes;
  std::erase_if(judged, has_seen_a_step);
  return lead_to(before, judged, after);
}

bool shows_a_known_bug(const State& before, const std::vector<Write>& writes, const State& after) {
  for (size_t place = 0; place < writes.size(); ++place) {
    const Write& write = writes[place];
    if (write.kind != Kind::replace || write.answer != Answer::saved || write.count > 0) {
      continue;
    }
    std::vector<Write> others = writes;
    others.erase(others.begin() + static_cast<ptrdiff_t>(place));
    // It gave way where it should have been refused, and changed nothing.
    if (write.edit.unless_removed && std::ranges::count(others, Kind::replace, &Write::kind) > 0 && others.size() > 1 &&
        some_order_explains(before, others, after)) {
      return true;
    }
  }
  // Two that spare each other can both take over from one listing.
  const auto spares = [](const Write& one, const Write& other) {
    return one.only_images && !one.only_images->contains(other.slot.image) && one.slot.image != other.slot.image &&
           one.slot.publisher == other.slot.publisher && one.slot.name == other.slot.name;
  };
  return std::ranges::any_of(writes, [&](const Write& one) {
    return std::ranges::any_of(writes, [&](const Write& other) { return spares(one, other) && spares(other, one); });
  });
}

bool count_no_listing_twice(const State& before, const std::vector<Write>& writes, const State& after) {
  size_t listed = shown(before).size();
  size_t counted = shown(after).size();
  for (const Write& write : writes) {
    listed += write.answer == Answer::saved && (write.kind == Kind::publish || write.kind == Kind::replace) ? 1 : 0;
    counted += write.count;
  }
  // A replacement that goes round again lists its image anew, if another write has ended its first round.
  if (writes.size() > 2) {
    listed += std::ranges::count(writes, Kind::replace, &Write::kind);
  }
  return counted <= listed;
}

std::string describe(const State& before, const std::vector<Write>& writes, const State& after) {
  std::string text = describe(before);
  for (const Write& write : writes) {
    text += describe(write);
  }
  return text + describe(after);
}

}  // namespace mosaic::search::serial
