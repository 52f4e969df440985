// What the network holds for one publisher, as a plain value: its listings, their tombstones and the sync's notes.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "search/image_id.h"
#include "search/records/layout.h"

namespace mosaic::app::client::sync {

using search::ImageId;
// The network forgets the name of a listing that has ended, and keeps only its tag.
using NameTag = search::layout::Tag;
using search::layout::tag_of;

// In the order of kLabelTexts.
using Texts = std::array<std::string, 3>;

// Stands for a machine, a folder on it, and the way in which its files get their names.
enum class Collection : uint64_t {};
// Stands for a machine and a file's path on it.
enum class Place : uint64_t {};

struct Key {
  NameTag name{};
  ImageId image;

  auto operator<=>(const Key&) const = default;
};

struct Listing {
  enum class State : uint8_t {
    saved,
    // The record has it, but the postings or the catalogue may not.
    unfinished,
    // Only the catalogue has it, so no search finds it.
    lost,
  };

  std::string name;
  Texts texts;
  bool is_withdrawn = false;
  State state = State::saved;

  bool operator==(const Listing&) const = default;
};

// Says that a folder, or one manifest of it, has a listing's file.
struct Claim {
  Collection collection{};
  // Zero if no sync of the collection has had a row for it.
  Place manifest{};
  Place place{};
  // --delete has found the file or the row gone.
  bool has_lapsed = false;

  bool operator==(const Claim&) const = default;
};

// What the last sync of a listing knew of its file. It is saved before the listing, and outlasts it.
struct Note {
  Collection collection{};
  Place place{};
  uint64_t file_bytes = 0;
  // The number of the run that first noted it, or brought it back after it was replaced.
  uint64_t since = 0;
  // Zero if only `mosaic remove` has read the file.
  uint32_t pages = 0;
  uint32_t features_version = 0;
  bool is_withdrawn = false;
  // A sync has begun to list its picture under another name, so this one may end, and that keeps no file out. If it is
  // gone, a sync has begun to hand its texts to another listing.
  bool is_moving = false;
  // A sync has begun to end it because its file was gone, so that ending keeps no file out.
  bool is_gone = false;
  // Those that it had then, for the day when the file returns.
  Texts texts_when_gone;
  // --delete ends the listing only once all have lapsed.
  std::vector<Claim> claims;
  // The number of the run that found the file gone. Version 0.5.0 leaves it zero.
  uint64_t gone_since = 0;
  // As from `subfolders_above`, if a manifest gives names, which do not show where their files lie.
  std::vector<uint64_t> subfolders;
  // A sync has begun to bring the listing back, so the claims are newer than its ending.
  bool is_returning = false;

  bool announces_ending() const { return is_moving || is_gone; }
  uint64_t last_run() const { return std::max(since, gone_since); }
  bool is_claimed_by(Collection one) const;
  // A collection that has let go leaves the listing to one that has not.
  void pass_to_claimant();
  bool operator==(const Note&) const = default;
};

enum class Ending : uint8_t {
  none,
  // By the user.
  removed,
  // By a replacement or a move.
  replaced,
};

struct Entry {
  Key key;
  std::optional<Listing> live;
  // None while it is live.
  Ending ending = Ending::none;
  std::optional<Note> note;
  // Its tombstone says that its thumbnail had been withdrawn, which the note may not.
  bool ended_withdrawn = false;

  bool is_live() const { return live.has_value(); }
  // It is from an earlier version, the page or another program.
  bool is_unnoted() const { return live && !note; }
  bool is_removed() const { return ending == Ending::removed; }
  // If not, it has only a note, and the listing never followed.
  bool was_listed() const { return live || ending != Ending::none; }
  bool operator==(const Entry&) const = default;
};

// Pointers stay valid for as long as the holdings do.
using Entries = std::vector<const Entry*>;

class Holdings {
 public:
  // Takes back, when it ends, all that was changed meanwhile. A copy of a large catalogue would take gigabytes.
  class [[nodiscard]] Rehearsal {
   public:
    explicit Rehearsal(Holdings& holdings);
    Rehearsal(const Rehearsal&) = delete;
    Rehearsal& operator=(const Rehearsal&) = delete;
    ~Rehearsal();

   private:
    Holdings& holdings_;
  };

  const std::map<Key, Entry>& all() const { return entries_; }
  // Without a listing, an ending or a note if nothing is known.
  const Entry& at(Key key) const;
  Entries named(NameTag name) const;
  Entries of(ImageId image) const;
  // The earliest `since` of its notes, or the highest number.
  uint64_t first_noted(ImageId image) const;

  void put(Key key, Listing listing);
  void end(Key key, Ending ending);
  void mark_ended_withdrawn(Key key) { edit(key).ended_withdrawn = true; }
  void note(Key key, const Note& note);
  void forget_note(Key key) { edit(key).note.reset(); }

  bool operator==(const Holdings&) const = default;

 private:
  struct HashOfImage {
    size_t operator()(ImageId image) const { return static_cast<uint64_t>(image.key) ^ image.tail; }
  };

  Entry& edit(Key key);

  std::map<Key, Entry> entries_;
  boost::unordered_flat_map<ImageId, boost::container::small_flat_set<NameTag, 1>, HashOfImage> names_of_;
  // During a rehearsal, the changed entries as they were. Null for a new one.
  std::optional<std::map<Key, std::shared_ptr<Entry>>> originals_;
};

}  // namespace mosaic::app::client::sync
