// What a holder of notes does for the peers that read and write them, and the messages between the two.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "dht/reads/reads.h"
#include "search/notes/sealed_note.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// Answers a NoteQuestion with a ShardEnd, and then a batch of notes.
inline constexpr dht::ServiceId kNoteService{24};
struct NoteQuestion {
  enum class Wants : uint8_t { this_one, later_ones_of_its_kind };

  NoteName name;
  Wants wants = Wants::this_one;
};
enum class ShardEnd : uint8_t { reached = 1, not_reached = 2 };

void answer_with_notes(storage::DiskStore& store, dht::Key key, std::string_view question, std::string& out);

// With so many, a write of the largest notes still fits one message.
inline constexpr size_t kMaxNotesPerMessage = 20;

// A probe is never stored. It has this name, and one NoteOffer for each note that its writer wants to send.
inline constexpr std::string_view kNoteProbeName{&kNoteKind, 1};
struct NoteOffer {
  NoteName name;
  NoteRank rank;
};

// The version for a note that may only follow the one with the version `before`. All who have seen that note in this
// epoch come to the same one, so the guard lets only the first pass. It is odd, and below all later tickets.
// REQUIRES: `taken` was handed out after that note was stored.
dht::Version version_to_follow(dht::Version before, dht::Version taken);

// The first holder's guard. It refuses a note that rank and version would order differently against the stored one, or
// that was to follow an earlier one, and gives no reason. It refuses a probe if any offer is outranked, and gives a
// batch of notes that do so.
std::optional<std::string> object_to_note(storage::DiskStore& store, const dht::Entry& entry);

}  // namespace mosaic::search
