// A sync's notes and looks, as the network keeps them. docs/formats/sync-notes.md describes the format.
#pragma once

#include <span>

#include "app/client/peer_client.h"
#include "app/client/sync/holdings.h"
#include "app/client/sync/look.h"

namespace mosaic::app::client::sync {

// Its index has the notes of removed pictures, which no catalogue need lead to.
inline constexpr Collection kKeptOut{};
// Stands for the names that an image never had, when it is removed under all.
inline constexpr NameTag kEveryName{};

// False if the write's condition no longer holds.
bool save_unless_overtaken(PeerClient& peer, const ClientRequest& request);

void read_notes(PeerClient& peer, const std::function<void(Key, const Note&)>& take);
// The keys of all notes that the collection has ever had.
std::vector<Key> read_index(PeerClient& peer, Collection collection);
// Empty for no note.
std::string encode(const std::optional<Note>& note);
std::optional<Note> decode(const std::string& stored);
// As it is stored, which `encode` need not give again.
std::string read_stored_note(PeerClient& peer, Key key);
std::optional<Note> read_note(PeerClient& peer, Key key);
// Saves what `change` makes of the note as it is now, and returns that. It may call `change` several times.
std::optional<Note> change_note(PeerClient& peer, Key key, const std::function<void(Note&)>& change);
// Each claim also has a receipt of its own, which stays if a recovery loses the note, or if a sync of 0.6.0 has
// overwritten it unseen. These are the claims that have one.
std::vector<Claim> read_receipts(PeerClient& peer, Key key);
// Whether one of the claims has the same source as the receipt.
bool covers(std::span<const Claim> claims, const Claim& receipt);
// The highest that a note may have. If none is saved, as after a recovery, it reads all notes.
uint64_t read_run_number(PeerClient& peer);
// Zero if there is none.
uint64_t read_saved_run_number(PeerClient& peer);
// The network's era, unless it is the one in which the collection's notes were last checked with this manifest.
std::optional<uint64_t> read_unchecked_era(PeerClient& peer, Collection collection, Place manifest);
enum class Trouble : uint8_t {
  // The run since which over half of the collection's files have been missing.
  loss,
  // The last in which its URLs may have hidden one.
  placeholder,
};
// Zero if there is no such trouble.
uint64_t read_run_of(PeerClient& peer, Trouble trouble, Collection collection);
std::optional<Look> read_look(PeerClient& peer, ImageId image);

class NoteBatch {
 public:
  // It is saved only over the note that is stored as `was`, so no sync undoes what another has written meanwhile.
  void add(Key key, const Note& note, std::string_view was);
  void add(Key key, Collection index);
  void add(ImageId image, const Look& look);
  void change_receipts(Key key, std::span<const Claim> before, std::span<const Claim> after);
  void add_run_number(uint64_t number);
  void add_run_of(Trouble trouble, Collection collection, uint64_t number);
  void add_checked_era(Collection collection, Place manifest, uint64_t era);
  // Leaves the batch empty, or returns false if a note is not what it was. Then, and if it throws, any of them may have
  // been saved.
  bool save(PeerClient& peer);

 private:
  std::vector<Json> notes_;
};

}  // namespace mosaic::app::client::sync
