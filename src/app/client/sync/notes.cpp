#include "app/client/sync/notes.h"

#include "app/base64.h"
#include "app/client/sync/notes.pb.h"
#include "search/hex.h"

namespace mosaic::app::client::sync {
namespace {

constexpr const char* kListingKind = "listing";
constexpr const char* kLookKind = "look";
constexpr const char* kRunKind = "sync";
constexpr const char* kRunKey = "last run";
constexpr size_t kNotesAtOnce = 128;
constexpr size_t kMostTriesToChange = 8;
constexpr size_t kDigitsOfId = 2 * sizeof(ImageId);

Json item_of(const std::string& kind, std::string key, std::string_view value) {
  return {{"kind", kind}, {"key", std::move(key)}, {"value", to_base64(value)}};
}

std::string text_of(Key key) { return key.image.text() + search::to_hex(bytes_of(key.name)); }

std::string value_of(const Json& item) { return from_base64(item.at("value").get<std::string>()).value(); }

Json read_page(PeerClient& peer, const std::string& kind, const Parameter& where) {
  return peer.call({.target = with_parameters("/v1/notes", {{"kind", kind}, where})}, "notes");
}

Claim from_wire(const wire::Claim& claim) {
  return {Collection{claim.collection()}, Place{claim.manifest()}, Place{claim.place()}, claim.lapsed()};
}

wire::Claim to_wire(const Claim& claim) {
  wire::Claim encoded;
  encoded.set_collection(static_cast<uint64_t>(claim.collection));
  encoded.set_manifest(static_cast<uint64_t>(claim.manifest));
  encoded.set_place(static_cast<uint64_t>(claim.place));
  encoded.set_lapsed(claim.has_lapsed);
  return encoded;
}

std::string kind_of_receipts(Key key) { return "claims on " + text_of(key); }

// A manifest's collection has another hash once it gives names.
std::string source_of(const Claim& claim) {
  return claim.manifest == Place{} ? search::to_hex(bytes_of(claim.collection))
                                   : search::to_hex(bytes_of(claim.manifest)) + search::to_hex(bytes_of(claim.place));
}

std::string kind_of_index(Collection collection) { return "listings of " + search::to_hex(bytes_of(collection)); }

void for_each_item(PeerClient& peer, const std::string& kind, const std::function<void(const Json&)>& visit) {
  std::string after;
  do {
    const Json page = read_page(peer, kind, {"after", after});
    for (const Json& item : page.at("notes")) {
      visit(item);
    }
    after = page.at("next");
  } while (!after.empty());
}

void for_each_note(PeerClient& peer, const std::string& kind, const std::function<void(Key, const Json&)>& visit) {
  for_each_item(peer, kind, [&](const Json& item) {
    const std::string key = item.at("key");
    const std::optional<ImageId> image = ImageId::parse(key.substr(0, kDigitsOfId));
    if (const auto name = image ? search::from_hex<NameTag>(key.substr(kDigitsOfId)) : std::nullopt) {
      visit({*name, *image}, item);
    }
  });
}

std::string key_of(Trouble trouble, Collection collection) {
  return (trouble == Trouble::loss ? "loss of " : "placeholder in ") + search::to_hex(bytes_of(collection));
}

std::string key_of_era(Collection collection, Place manifest) {
  return "era of " + search::to_hex(bytes_of(collection)) + search::to_hex(bytes_of(manifest));
}

uint64_t number_in(const Json& page) {
  const Json& notes = page.at("notes");
  return notes.empty() ? 0 : ByteReader(value_of(notes.front())).read<uint64_t>();
}

uint64_t read_number(PeerClient& peer, const std::string& key) {
  return number_in(read_page(peer, kRunKind, {"key", key}));
}

}  // namespace

bool save_unless_overtaken(PeerClient& peer, const ClientRequest& request) {
  try {
    peer.save(request);
    return true;
  } catch (const Rejected& rejected) {
    if (rejected.code != "not_found") {
      throw;
    }
    return false;
  }
}

std::string encode(const std::optional<Note>& note) {
  if (!note) {
    return "";
  }
  wire::Note encoded;
  encoded.set_collection(static_cast<uint64_t>(note->collection));
  encoded.set_place(static_cast<uint64_t>(note->place));
  encoded.set_file_bytes(note->file_bytes);
  encoded.set_since(note->since);
  encoded.set_pages(note->pages);
  encoded.set_features_version(note->features_version);
  encoded.set_withdrawn(note->is_withdrawn);
  encoded.set_moving(note->is_moving);
  encoded.set_gone(note->is_gone);
  encoded.set_returning(note->is_returning);
  encoded.set_gone_since(note->gone_since);
  encoded.mutable_subfolders()->Assign(note->subfolders.begin(), note->subfolders.end());
  if (note->texts_when_gone != Texts()) {
    encoded.mutable_texts()->Assign(note->texts_when_gone.begin(), note->texts_when_gone.end());
  }
  for (const Claim& claim : note->claims) {
    *encoded.add_claims() = to_wire(claim);
  }
  return encoded.SerializeAsString();
}

std::optional<Note> decode(const std::string& stored) {
  wire::Note encoded;
  if (stored.empty() || !encoded.ParseFromString(stored)) {
    return std::nullopt;
  }
  Note note{.collection = Collection{encoded.collection()},
            .place = Place{encoded.place()},
            .file_bytes = encoded.file_bytes(),
            .since = encoded.since(),
            .pages = encoded.pages(),
            .features_version = encoded.features_version(),
            .is_withdrawn = encoded.withdrawn(),
            .is_moving = encoded.moving(),
            .is_gone = encoded.gone(),
            .gone_since = encoded.gone_since(),
            .subfolders = {encoded.subfolders().begin(), encoded.subfolders().end()},
            .is_returning = encoded.returning()};
  if (std::cmp_equal(encoded.texts_size(), note.texts_when_gone.size())) {
    std::ranges::copy(encoded.texts(), note.texts_when_gone.begin());
  }
  std::ranges::transform(encoded.claims(), std::back_inserter(note.claims), from_wire);
  note.pass_to_claimant();
  return note;
}

void read_notes(PeerClient& peer, const std::function<void(Key, const Note&)>& take) {
  for_each_note(peer, kListingKind, [&](Key key, const Json& item) {
    if (const std::optional<Note> note = decode(value_of(item))) {
      take(key, *note);
    }
  });
}

std::vector<Key> read_index(PeerClient& peer, Collection collection) {
  std::vector<Key> keys;
  for_each_note(peer, kind_of_index(collection), [&](Key key, const Json&) { keys.push_back(key); });
  return keys;
}

uint64_t read_saved_run_number(PeerClient& peer) { return read_number(peer, kRunKey); }

uint64_t read_run_number(PeerClient& peer) {
  uint64_t number = read_saved_run_number(peer);
  if (number == 0) {
    read_notes(peer, [&](Key, const Note& note) { number = std::max(number, note.last_run()); });
  }
  return number;
}

std::optional<uint64_t> read_unchecked_era(PeerClient& peer, Collection collection, Place manifest) {
  const Json page = read_page(peer, kRunKind, {"key", key_of_era(collection, manifest)});
  const uint64_t era = page.value("era", uint64_t{0});
  return era == number_in(page) ? std::nullopt : std::optional(era);
}

uint64_t read_run_of(PeerClient& peer, Trouble trouble, Collection collection) {
  return read_number(peer, key_of(trouble, collection));
}

std::string read_stored_note(PeerClient& peer, Key key) {
  const Json notes = read_page(peer, kListingKind, {"key", text_of(key)}).at("notes");
  return notes.empty() ? "" : value_of(notes.front());
}

std::optional<Note> read_note(PeerClient& peer, Key key) { return decode(read_stored_note(peer, key)); }

std::optional<Note> change_note(PeerClient& peer, Key key, const std::function<void(Note&)>& change) {
  for (size_t tries = 0; tries < kMostTriesToChange; ++tries) {
    const std::string stored = read_stored_note(peer, key);
    std::optional<Note> note = decode(stored);
    NoteBatch batch;
    if (note) {
      change(*note);
    }
    if (note != decode(stored)) {
      batch.add(key, *note, stored);
    }
    if (batch.save(peer)) {
      return note;
    }
  }
  throw CommandError("busy", "something else keeps changing this listing; give the command again");
}

std::vector<Claim> read_receipts(PeerClient& peer, Key key) {
  std::vector<Claim> claims;
  for_each_item(peer, kind_of_receipts(key), [&](const Json& item) {
    if (wire::Claim claim; claim.ParseFromString(value_of(item))) {
      claims.push_back(from_wire(claim));
    }
  });
  return claims;
}

bool covers(std::span<const Claim> claims, const Claim& receipt) {
  return std::ranges::any_of(claims, [&](const Claim& claim) {
    return source_of(claim) == source_of(receipt) ||
           (claim.collection == receipt.collection &&
            (claim.manifest == receipt.manifest || receipt.manifest == Place{}));
  });
}

std::optional<Look> read_look(PeerClient& peer, ImageId image) {
  const Json notes = read_page(peer, kLookKind, {"key", image.text()}).at("notes");
  wire::Look look;
  return !notes.empty() && look.ParseFromString(value_of(notes.front())) ? std::optional(Look::parse(look.marks()))
                                                                         : std::nullopt;
}

void NoteBatch::add(Key key, const Note& note, std::string_view was) {
  notes_.emplace_back(item_of(kListingKind, text_of(key), encode(note)))["was"] = to_base64(was);
}

void NoteBatch::add(Key key, Collection index) { notes_.push_back(item_of(kind_of_index(index), text_of(key), "1")); }

void NoteBatch::change_receipts(Key key, std::span<const Claim> before, std::span<const Claim> after) {
  std::map<std::string, std::string> values;
  for (const Claim& claim : before) {
    if (std::ranges::count(after, source_of(claim), source_of) == 0) {
      values[source_of(claim)] = "";
    }
  }
  for (const Claim& claim : after) {
    if (std::ranges::count(before, claim) == 0) {
      values[source_of(claim)] = to_wire(claim).SerializeAsString();
    }
  }
  for (const auto& [source, value] : values) {
    notes_.push_back(item_of(kind_of_receipts(key), source, value));
  }
}

void NoteBatch::add_run_number(uint64_t number) { notes_.push_back(item_of(kRunKind, kRunKey, bytes_of(number))); }

void NoteBatch::add_run_of(Trouble trouble, Collection collection, uint64_t number) {
  notes_.push_back(item_of(kRunKind, key_of(trouble, collection), number == 0 ? "" : bytes_of(number)));
}

void NoteBatch::add_checked_era(Collection collection, Place manifest, uint64_t era) {
  notes_.push_back(item_of(kRunKind, key_of_era(collection, manifest), bytes_of(era)));
}

void NoteBatch::add(ImageId image, const Look& look) {
  wire::Look encoded;
  encoded.set_marks(std::string(look.bytes()));
  notes_.push_back(item_of(kLookKind, image.text(), encoded.SerializeAsString()));
}

bool NoteBatch::save(PeerClient& peer) {
  while (!notes_.empty()) {
    const auto first = notes_.end() - static_cast<ptrdiff_t>(std::min(notes_.size(), kNotesAtOnce));
    if (!save_unless_overtaken(peer, {.method = "PUT",
                                      .target = "/v1/notes",
                                      .content_type = "application/json",
                                      .body = Json{{"notes", std::vector(first, notes_.end())}}.dump()})) {
      return false;
    }
    notes_.erase(first, notes_.end());
  }
  return true;
}

}  // namespace mosaic::app::client::sync
