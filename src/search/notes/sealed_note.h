// A note as the network stores it: encrypted and signed by its publisher. docs/formats/notes.md has the layout.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "dht/entry.h"
#include "search/publisher_key.h"
#include "search/records/layout.h"

namespace mosaic::search {

// The first byte of the name of a note's entry.
inline constexpr char kNoteKind = 'n';

struct Note {
  static constexpr size_t kMaxKindBytes = 64;
  static constexpr size_t kMaxKeyBytes = 1200;
  static constexpr size_t kMaxValueBytes = 8192;

  // The notes of one kind can be read without the others.
  std::string kind;
  std::string key;
  // Empty deletes the note, and its key with it.
  std::string value;
  // If it is given, the note is saved only over this value. Empty stands for no note.
  std::optional<std::string> was = std::nullopt;

  bool operator==(const Note&) const = default;
};

// Stands for a note's kind and key. Its first byte is the shard, so hashes sort as the notes are read.
using NoteHash = std::array<uint8_t, 16>;

struct NoteName {
  char entry_kind = kNoteKind;
  std::array<uint8_t, 7> kind{};
  NoteHash hash{};

  // What the names of all notes of this kind begin with.
  std::string_view prefix() const { return bytes_of(*this).substr(0, sizeof entry_kind + sizeof kind); }
  dht::Key key(const PublisherId& publisher) const;
};

// Orders two values of one note wherever they were written, which versions cannot.
struct NoteRank {
  // The writer's calendar in milliseconds, or just above the stamp that it overwrote.
  uint64_t stamp = 0;
  // Breaks a tie between two forks in the same way on both.
  layout::Tag signature{};

  static NoteRank of(std::string_view sealed);
  auto operator<=>(const NoteRank&) const = default;
};

// Nothing unless the entry is a note that this publisher signed, under its right key and name.
std::optional<PublisherId> publisher_of_note(const dht::Entry& entry);

// It checks no signature.
PublisherId author_of_note(std::string_view sealed);

// Who can find and open a note. The two sorts never share a name.
enum class Readers : uint8_t { its_publisher, all };

class NoteSealer {
 public:
  explicit NoteSealer(const PublisherSeed& seed, Readers readers = Readers::its_publisher);
  // For that publisher's notes to all. It cannot seal.
  static NoteSealer for_reading(const PublisherId& publisher) { return {publisher, publisher}; }

  const PublisherId& publisher() const { return publisher_; }
  NoteName name_of(std::string_view kind, std::string_view key) const;
  // The value of the note's entry. REQUIRES: the note is within its limits.
  std::string seal(const Note& note, uint64_t stamp) const;
  // Nothing if the note was deleted, or is not this publisher's.
  std::optional<Note> open(std::string_view kind, const dht::Entry& entry) const;

 private:
  using Secret = std::array<uint8_t, 32>;

  NoteSealer(const PublisherId& publisher, const Secret& source);

  PublisherId publisher_;
  std::optional<PublisherKey> signer_;
  Secret naming_secret_{};
  Secret nonce_secret_{};
  Secret cipher_secret_{};
};

}  // namespace mosaic::search
