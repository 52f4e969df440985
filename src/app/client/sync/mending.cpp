#include "app/client/sync/mending.h"

#include <algorithm>

namespace mosaic::app::client::sync {
namespace {

// Only --take-over makes it lapse.
constexpr Claim kLostClaims{.collection = Collection{2}, .place = Place{2}};

bool belongs_in(Collection index, const Entry& entry) {
  return entry.note && (index == kKeptOut ? entry.note->pages == 0 || entry.is_removed()
                                          : std::ranges::count(entry.note->claims, index, &Claim::collection) > 0);
}

void mend_index(PeerClient& peer, Collection index, const Holdings& holdings) {
  std::vector<Key> keys = read_index(peer, index);
  std::ranges::sort(keys);
  NoteBatch missing;
  for (const auto& [key, entry] : holdings.all()) {
    if (belongs_in(index, entry) && !std::ranges::binary_search(keys, key)) {
      missing.add(key, index);
    }
  }
  missing.save(peer);
}

// The index and the receipts still tell whose a listing is. If no receipt is left, the listing may have passed to
// another folder, so a claim of nobody's makes --delete keep and name it.
void mend_notes_without_files(PeerClient& peer, Collection collection, const Selection& selection, Survey& survey) {
  for (const Key key : read_index(peer, collection)) {
    if (const Entry entry = survey.at(key); !entry.is_unnoted() || selection.has_file_named(entry.live->name)) {
      continue;
    }
    Note note{.pages = 1, .claims = read_receipts(peer, key)};
    if (note.claims.empty()) {
      note.claims = {kLostClaims, {.collection = collection}};
    }
    note.pass_to_claimant();
    survey.save_unless_changed(peer, {{key, note}});
    survey.read_note_again(peer, key);
  }
}

// Returns the names of the files that it could read.
std::set<std::string> mend_looks(const Selection& selection, const Survey& survey, Scout& scout, Workers& workers) {
  std::set<std::string> names;
  std::mutex mutex;
  workers.for_each(selection.files.size(), [&](BatchWorker& worker, size_t position) {
    const File& file = selection.files[position];
    bool is_read = !file.pages.empty();
    NoteBatch looks;
    try {
      for (const Page& page : file.pages) {
        if (survey.has_look_of(page.id) && !read_look(worker.peer, page.id)) {
          looks.add(page.id, Look::of(scout.features_of(worker, position, page.id)));
        }
      }
    } catch (const Rejected&) {
      is_read = false;
    }
    scout.drop_features(position);
    looks.save(worker.peer);
    if (const std::lock_guard lock(mutex); is_read) {
      names.insert(file.name);
    }
  });
  return names;
}

}  // namespace

std::optional<uint64_t> unchecked_era(PeerClient& peer, const Selection& selection) {
  for (const auto& [collection, folder] : selection.whole_folders()) {
    if (const std::optional<uint64_t> era = read_unchecked_era(peer, collection, selection.manifest())) {
      return era;
    }
  }
  return std::nullopt;
}

void mend_notes(const Selection& selection, Survey& survey, Scout& scout, Workers& workers,
                std::optional<uint64_t> era) {
  const std::set<std::string> names = mend_looks(selection, survey, scout, workers);
  PeerClient peer(workers.options());
  for (const auto& [collection, folder] : selection.whole_folders()) {
    mend_notes_without_files(peer, collection, selection, survey);
  }
  const Holdings& holdings = survey.holdings_in_place();
  mend_index(peer, kKeptOut, holdings);
  NoteBatch checked;
  for (const auto& [collection, folder] : selection.whole_folders()) {
    mend_index(peer, collection, holdings);
    checked.add_checked_era(collection, selection.manifest(), era.value_or(0));
  }
  const auto is_ours = [&](const Claim& claim) { return !claim.has_lapsed && selection.speaks_for(claim); };
  const auto awaits_file = [&](const auto& pair) {
    const Entry& entry = pair.second;
    return entry.live && entry.note && std::ranges::any_of(entry.note->claims, is_ours) &&
           !names.contains(entry.live->name) && !read_look(peer, entry.key.image);
  };
  if (era && std::ranges::none_of(holdings.all(), awaits_file)) {
    checked.save(peer);
  }
}

}  // namespace mosaic::app::client::sync
