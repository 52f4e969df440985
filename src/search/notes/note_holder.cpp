#include "search/notes/note_holder.h"

#include <algorithm>

namespace mosaic::search {

namespace {

// One answer's cost at a holder, which serves searches on the same thread.
constexpr size_t kMaxAnswerBytes = size_t{128} * 1024;

std::optional<std::string> object_to_probe(storage::DiskStore& store, const dht::Entry& probe) {
  dht::Batch later;
  for (ByteReader reader(probe.value.substr(0, kMaxNotesPerMessage * sizeof(NoteOffer))); !reader.done();) {
    const auto offer = reader.read<NoteOffer>();
    const std::optional<storage::StoredValue> stored = store.get(probe.key, bytes_of(offer.name));
    if (stored && NoteRank::of(stored->value) > offer.rank && later.bytes().size() < kMaxAnswerBytes) {
      later.add({probe.key, bytes_of(offer.name), stored->version, stored->value});
    }
  }
  return later.empty() ? std::nullopt : std::optional(later.bytes());
}

bool keeps_order(storage::DiskStore& store, const dht::Entry& note) {
  const std::optional<storage::StoredValue> stored = store.get(note.key, note.name);
  if (!stored || stored->value == note.value) {
    return true;
  }
  const bool outranks = NoteRank::of(note.value) > NoteRank::of(stored->value);
  const bool was_to_follow = static_cast<uint64_t>(note.version) % 2 == 1;
  return note.version > stored->version ? outranks : !outranks && !was_to_follow;
}

}  // namespace

dht::Version version_to_follow(dht::Version before, dht::Version taken) {
  const dht::Version start_of_epoch{uint64_t{dht::epoch_of(taken)} << dht::kTicketBits};
  return dht::Version{static_cast<uint64_t>(dht::just_after(std::max(before, start_of_epoch))) | 1};
}

void answer_with_notes(storage::DiskStore& store, dht::Key key, std::string_view question, std::string& out) {
  const auto [name, wants] = ByteReader(question).read<NoteQuestion>();
  if (name.entry_kind != kNoteKind) {
    return;
  }
  const bool wants_one = wants == NoteQuestion::Wants::this_one;
  const std::string_view prefix = wants_one ? bytes_of(name) : name.prefix();
  dht::Batch notes;
  ShardEnd end = ShardEnd::reached;
  store.scan(key, std::string(bytes_of(name)).append(wants_one ? 0 : 1, '\0'), key, [&](const dht::Entry& entry) {
    if (!entry.name.starts_with(prefix)) {
      return false;
    }
    if (notes.bytes().size() >= kMaxAnswerBytes) {
      end = ShardEnd::not_reached;
      return false;
    }
    notes.add(entry);
    return true;
  });
  append(out, end);
  out += notes.bytes();
}

std::optional<std::string> object_to_note(storage::DiskStore& store, const dht::Entry& entry) {
  if (!entry.name.starts_with(kNoteKind)) {
    return std::nullopt;
  }
  if (entry.name == kNoteProbeName) {
    return object_to_probe(store, entry);
  }
  return publisher_of_note(entry) && keeps_order(store, entry) ? std::nullopt : std::optional<std::string>("");
}

}  // namespace mosaic::search
