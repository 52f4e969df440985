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

void read_notes(PeerClient& peer, const std::function<void(Key, const Note&)>& take);
// The keys of all notes that the collection has ever had.
std::vector<Key> read_index(PeerClient& peer, Collection collection);
std::optional<Note> read_note(PeerClient& peer, Key key);
// A sync overwrites a note whole, and so drops a claim that another has made since it read the note. Each claim
// therefore has a receipt of its own. These are the claims that have one.
std::vector<Claim> read_receipts(PeerClient& peer, Key key);
// Whether one of the claims has the same source as the receipt.
bool covers(std::span<const Claim> claims, const Claim& receipt);
void save_note(PeerClient& peer, Key key, const Note& note);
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
  void add(Key key, const Note& note);
  void add(Key key, Collection index);
  void add(ImageId image, const Look& look);
  void change_receipts(Key key, std::span<const Claim> before, std::span<const Claim> after);
  void add_run_number(uint64_t number);
  void add_run_of(Trouble trouble, Collection collection, uint64_t number);
  void add_checked_era(Collection collection, Place manifest, uint64_t era);
  // Leaves the batch empty. If it throws, any of them may have been saved.
  void save(PeerClient& peer);

 private:
  std::vector<Json> notes_;
};

}  // namespace mosaic::app::client::sync
