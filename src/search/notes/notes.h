// A publisher's private notes: small values under keys of its choice, kept in the network beside its catalogue. The
// folder sync keeps there what does not follow from records, so that it needs nothing on the user's machine.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "dht/dht.h"
#include "search/notes/sealed_note.h"
#include "search/outcome.h"
#include "search/records/write_limit.h"
#include "storage/disk_store.h"

namespace mosaic::search {

struct NotePage {
  std::vector<Note> notes;
  // Pass it as `after` for the next page. Nothing on the last.
  std::optional<NoteHash> next;
};

// Reads and writes the notes of this peer's publisher, and guards and serves those of all that this peer holds.
// A write that fails with `busy` may take effect for any of its notes.
class Notes {
 public:
  static constexpr size_t kMaxNotesPerPut = 1000;

  Notes(Clock& clock, dht::Dht& dht, storage::DiskStore& store, const PublisherSeed& seed);

  // Nothing once all are saved. It never overrides a later write that succeeded. Of two with one key, the last counts.
  // `not_found` if a note has neither the value that it `was` nor its new one. The others may then be saved.
  Task<std::optional<Failure>> put(std::vector<Note> notes, WriteLimit limit, Readers readers = Readers::its_publisher);
  // Merges any publishers' entries from a backup or from another past, by rank: their versions do not matter. Returns
  // how many of them now stand. The others are outranked, or are no genuine notes.
  Task<Outcome<size_t>> absorb(dht::Batch entries, Time deadline);

  // A page with that note, if there is one.
  Task<Outcome<NotePage>> find(std::string kind, std::string key, Time deadline) {
    return find(sealer_, std::move(kind), std::move(key), deadline);
  }
  Task<Outcome<NotePage>> find(NoteSealer sealer, std::string kind, std::string key, Time deadline);
  // The order is arbitrary, but the same on every peer. At the deadline the page ends with what has been read, and
  // only one that has made no progress is `busy`.
  Task<Outcome<NotePage>> list(std::string kind, NoteHash after, Time deadline);

 private:
  struct Draft {
    std::string sealed;
    // Only a new note can be sealed again, to pass a stored one.
    std::optional<Note> note;
    const NoteSealer* sealer = nullptr;

    bool is_conditional() const { return note && note->was; }
  };
  // By entry name.
  using Drafts = std::map<std::string, Draft>;

  // These return how many were saved.
  Task<Outcome<size_t>> save_all(std::map<dht::Key, Drafts> shards, WriteLimit limit);
  Task<Outcome<size_t>> save_together(dht::Key key, Drafts drafts, WriteLimit limit);
  Task<Outcome<size_t>> save_if_unchanged(dht::Key key, Draft draft, WriteLimit limit);
  // Returns those of the later notes to which a draft must yield.
  dht::Batch pass_or_yield(Drafts& drafts, const dht::Batch& later) const;

  Clock& clock_;
  dht::Dht& dht_;
  NoteSealer sealer_;
  NoteSealer public_sealer_;
};

}  // namespace mosaic::search
