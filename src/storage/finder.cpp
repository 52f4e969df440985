#include "storage/finder.h"

#include <algorithm>
#include <array>

#include "storage/list_search.h"
#include "storage/page_fetch.h"
#include "storage/roll.h"

namespace mosaic::storage {
namespace {

// Lookups taken through their stages together.
constexpr size_t kAbreast = 8;
// Three waits for a disk.
constexpr Duration kColdLookupTime = 1ms;

using Scanned = ListSearch::Scanned;

template <typename T>
std::span<T> group_at(std::span<T> all, size_t first) {
  return all.subspan(first, std::min(kAbreast, all.size() - first));
}

// Changes nothing, except that it may mark runs as damaged. A list is null where the word has none.
std::array<Scanned, kAbreast> search_abreast(std::span<const Lookup> lookups, std::span<const PostingList* const> lists,
                                             std::span<Nearest> answers) {
  // Kept for their capacity.
  thread_local std::array<ListSearch, kAbreast> searches;
  std::array<Scanned, kAbreast> scanned{};
  for (Nearest& answer : answers.first(lookups.size())) {
    answer.list_length = answer.background = answer.hit_count = 0;
    answer.is_cut_short = false;
    answer.roll = {};
  }
  for (size_t i = 0; i < lookups.size(); ++i) {
    if (const std::optional<RollCall>& call = lookups[i].roll; call && lists[i] != nullptr) {
      scanned[i].signatures = call_roll(*lists[i], lookups[i].code, *call, answers[i].roll);
    }
  }
  const auto for_each_search = [&](auto stage) {
    for (size_t i = 0; i < lookups.size(); ++i) {
      if (lists[i] != nullptr && !lookups[i].roll) {
        stage(i);
      }
    }
  };
  for_each_search([&](size_t i) { searches[i].choose_twigs(ListView::of(*lists[i]), lookups[i]); });
  for_each_search([&](size_t i) { searches[i].choose_cells(); });
  for_each_search([&](size_t i) { searches[i].locate_cells(); });
  for_each_search([&](size_t i) { searches[i].compare_signatures(); });
  for_each_search([&](size_t i) { searches[i].locate_candidates(); });
  for_each_search([&](size_t i) { scanned[i] = searches[i].finish(answers[i]); });
  return scanned;
}

// Lookups on their way to a spare core, and their answers on the way back.
struct Errand {
  // A `Nearest` without its 8 KB of slots.
  struct Answer {
    uint64_t list_length = 0;
    uint16_t background = 0;
    uint8_t hit_count = 0;
    bool is_cut_short = false;
    Scanned scanned;
    Roll roll;
  };

  // Leaves out the answers if a list cannot be trusted as it is.
  void search(const Contents::Lists& all, std::span<const Lookup> group) {
    std::array<const PostingList*, kAbreast> lists{};
    for (size_t i = 0; i < group.size(); ++i) {
      const auto found = all.find(group[i].word);
      lists[i] = found != all.end() ? &found->second : nullptr;
    }
    if (std::ranges::any_of(lists, [](const PostingList* list) { return list != nullptr && !list->has_cells(); })) {
      return;
    }
    std::array<Nearest, kAbreast> found;
    const std::array<Scanned, kAbreast> scanned = search_abreast(group, lists, found);
    if (std::ranges::any_of(lists, [](const PostingList* list) { return list != nullptr && list->has_damage(); })) {
      return;
    }
    for (size_t i = 0; i < group.size(); ++i) {
      answers.push_back({found[i].list_length, found[i].background, found[i].hit_count, found[i].is_cut_short,
                         scanned[i], std::move(found[i].roll)});
      hits.insert(hits.end(), found[i].hits().begin(), found[i].hits().end());
    }
  }

  std::vector<Lookup> lookups;
  std::vector<Answer> answers;
  std::vector<Hit> hits;
  bool was_cold = false;
};

}  // namespace

PostingList* Finder::prepare(dht::Key word) {
  PostingList* list = contents_.list(word);
  if (list != nullptr) {
    list->note_lookup();
    if (!list->has_cells()) {
      const auto recalled = contents_.recall();
      list->fill_cells();
    }
  }
  return list;
}

// Once the spare cores are behind, the peer's thread waits after all, and so the queue shows where the door looks.
bool Finder::would_fetch_aside() { return is_cold_ && spare_cores_.would_help_ahead_of(kColdLookupTime); }

void Finder::look_up(std::span<const Lookup> lookups, std::span<Nearest> answers) {
  if (is_cold_) {
    ListSearch::expect_cold_pages();
  }
  search(lookups, answers);
  is_cold_ = ListSearch::meets_cold_pages();
}

void Finder::search(std::span<const Lookup> lookups, std::span<Nearest> answers) {
  for (size_t first = 0; first < lookups.size(); first += kAbreast) {
    const std::span<const Lookup> group = group_at(lookups, first);
    std::array<PostingList*, kAbreast> lists{};
    std::ranges::transform(group, lists.begin(), [this](const Lookup& lookup) { return prepare(lookup.word); });
    const std::array<Scanned, kAbreast> scanned = search_abreast(group, lists, answers.subspan(first));
    for (size_t i = 0; i < group.size(); ++i) {
      if (lists[i] != nullptr) {
        postings_scanned_ += scanned[i].signatures;
        lists[i]->wear().excess_scanned += scanned[i].excess;
        contents_.settle_damage(*lists[i]);
      }
    }
  }
}

Task<> Finder::look_up_aside(std::vector<Lookup> lookups, std::vector<Nearest>* answers) {
  return is_cold_ ? fetch_and_search(std::move(lookups), answers) : search_aside(std::move(lookups), answers);
}

Task<> Finder::fetch_and_search(std::vector<Lookup> lookups, std::vector<Nearest>* answers) {
  PageFetch fetch;
  for (const Lookup& lookup : lookups) {
    if (const PostingList* list = contents_.list(lookup.word)) {
      fetch.add(lookup, *list);
    }
  }
  const auto was_cold = std::make_shared<bool>();
  Future<> done = spare_cores_.run([fetch = std::move(fetch), was_cold] { *was_cold = fetch.run(); });
  co_await done;
  is_cold_ = *was_cold;
  answers->resize(std::max(answers->size(), lookups.size()));
  search(lookups, *answers);
}

Task<> Finder::search_aside(std::vector<Lookup> lookups, std::vector<Nearest>* answers) {
  for (const Lookup& lookup : lookups) {
    prepare(lookup.word);
  }
  const uint64_t losses = contents_.losses();
  const auto errand = std::make_shared<Errand>(std::move(lookups));
  Future<> done = spare_cores_.run([errand, loan = contents_.lend()] {
    errand->answers.reserve(errand->lookups.size());
    for (size_t first = 0; first < errand->lookups.size(); first += kAbreast) {
      loan.read([&](const Contents::Lists& all) { errand->search(all, group_at(std::span(errand->lookups), first)); });
    }
    errand->was_cold = ListSearch::meets_cold_pages();
  });
  co_await done;
  is_cold_ = errand->was_cold;

  answers->resize(std::max(answers->size(), errand->lookups.size()));
  // The spare core may have read a list between its loss and its repair.
  if (errand->answers.size() < errand->lookups.size() || contents_.losses() != losses) {
    look_up(errand->lookups, *answers);
    co_return;
  }
  std::span<const Hit> hits = errand->hits;
  for (size_t i = 0; i < errand->lookups.size(); ++i) {
    Errand::Answer& found = errand->answers[i];
    Nearest& answer = (*answers)[i];
    answer.list_length = found.list_length;
    answer.background = found.background;
    answer.hit_count = found.hit_count;
    answer.is_cut_short = found.is_cut_short;
    answer.roll = std::move(found.roll);
    std::ranges::copy(hits.first(found.hit_count), answer.hit_slots.begin());
    hits = hits.subspan(found.hit_count);
    postings_scanned_ += found.scanned.signatures;
    if (PostingList* list = found.scanned.excess > 0 ? contents_.list(errand->lookups[i].word) : nullptr) {
      list->wear().excess_scanned += found.scanned.excess;
    }
  }
}

}  // namespace mosaic::storage
