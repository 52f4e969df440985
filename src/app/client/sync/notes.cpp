#include "app/client/sync/notes.h"

#include "app/base64.h"
#include "app/client/sync/notes.pb.h"
#include "search/hex.h"

namespace mosaic::app::client::sync {
namespace {

constexpr const char* kListingKind = "listing";
constexpr const char* kLookKind = "look";
constexpr size_t kNotesAtOnce = 128;
constexpr size_t kDigitsOfId = 2 * sizeof(ImageId);

Json item_of(const char* kind, std::string key, std::string_view value) {
  return {{"kind", kind}, {"key", std::move(key)}, {"value", to_base64(value)}};
}

std::string text_of(Key key) { return key.image.text() + search::to_hex(bytes_of(key.name)); }

std::string value_of(const Json& item) { return from_base64(item.at("value").get<std::string>()).value(); }

Json read_page(PeerClient& peer, const char* kind, const Parameter& where) {
  return peer.call({.target = with_parameters("/v1/notes", {{"kind", std::string(kind)}, where})}, "notes");
}

}  // namespace

void read_notes(PeerClient& peer, Holdings& into) {
  std::string after;
  do {
    const Json page = read_page(peer, kListingKind, {"after", after});
    for (const Json& item : page.at("notes")) {
      const std::string key = item.at("key");
      const std::optional<ImageId> image = ImageId::parse(key.substr(0, kDigitsOfId));
      const std::optional<NameTag> name = image ? search::from_hex<NameTag>(key.substr(kDigitsOfId)) : std::nullopt;
      if (wire::Note note; name && note.ParseFromString(value_of(item))) {
        into.note({*name, *image}, {.collection = Collection{note.collection()},
                                    .place = Place{note.place()},
                                    .file_bytes = note.file_bytes(),
                                    .since = note.since(),
                                    .pages = note.pages(),
                                    .features_version = note.features_version(),
                                    .is_withdrawn = note.withdrawn(),
                                    .is_moving = note.moving(),
                                    .is_gone = note.gone()});
      }
    }
    after = page.at("next");
  } while (!after.empty());
}

bool is_noted_as_gone(PeerClient& peer, Key key) {
  const Json notes = read_page(peer, kListingKind, {"key", text_of(key)}).at("notes");
  wire::Note note;
  return !notes.empty() && note.ParseFromString(value_of(notes.front())) && note.gone();
}

std::optional<Look> read_look(PeerClient& peer, ImageId image) {
  const Json notes = read_page(peer, kLookKind, {"key", image.text()}).at("notes");
  wire::Look look;
  return !notes.empty() && look.ParseFromString(value_of(notes.front())) ? std::optional(Look::parse(look.marks()))
                                                                         : std::nullopt;
}

void NoteBatch::add(Key key, const Note& note) {
  wire::Note encoded;
  encoded.set_collection(static_cast<uint64_t>(note.collection));
  encoded.set_place(static_cast<uint64_t>(note.place));
  encoded.set_file_bytes(note.file_bytes);
  encoded.set_since(note.since);
  encoded.set_pages(note.pages);
  encoded.set_features_version(note.features_version);
  encoded.set_withdrawn(note.is_withdrawn);
  encoded.set_moving(note.is_moving);
  encoded.set_gone(note.is_gone);
  notes_.push_back(item_of(kListingKind, text_of(key), encoded.SerializeAsString()));
}

void NoteBatch::add(ImageId image, const Look& look) {
  wire::Look encoded;
  encoded.set_marks(std::string(look.bytes()));
  notes_.push_back(item_of(kLookKind, image.text(), encoded.SerializeAsString()));
}

void NoteBatch::save(PeerClient& peer) {
  while (!notes_.empty()) {
    const auto first = notes_.end() - static_cast<ptrdiff_t>(std::min(notes_.size(), kNotesAtOnce));
    peer.save({.method = "PUT",
               .target = "/v1/notes",
               .content_type = "application/json",
               .body = Json{{"notes", std::vector(first, notes_.end())}}.dump()});
    notes_.erase(first, notes_.end());
  }
}

}  // namespace mosaic::app::client::sync
