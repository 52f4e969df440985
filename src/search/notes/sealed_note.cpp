#include "search/notes/sealed_note.h"

#include <sodium.h>

namespace mosaic::search {

namespace {

using Nonce = std::array<uint8_t, crypto_secretbox_NONCEBYTES>;

// What follows the signature. The ciphertext comes next.
struct Header {
  PublisherId publisher{};
  uint64_t stamp = 0;
  Nonce nonce{};
};

constexpr size_t kLeastSealedBytes = crypto_sign_BYTES + sizeof(Header) + crypto_secretbox_MACBYTES;
constexpr size_t kMostSealedBytes = kLeastSealedBytes + sizeof(uint16_t) + Note::kMaxKeyBytes + Note::kMaxValueBytes;

const uint8_t* unsigned_bytes(std::string_view bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }

template <Packed Hash>
Hash keyed_hash(const std::array<uint8_t, 32>& secret, std::string_view bytes) {
  std::array<uint8_t, crypto_generichash_BYTES> hash{};
  crypto_generichash(hash.data(), hash.size(), unsigned_bytes(bytes), bytes.size(), secret.data(), secret.size());
  return ByteReader(bytes_of(hash)).read<Hash>();
}

std::string pair_of(std::string_view first, std::string_view second) {
  return std::string(bytes_of(static_cast<uint16_t>(first.size()))).append(first).append(second);
}

std::string signed_message(std::string_view entry_name, std::string_view after_signature) {
  return std::string("mosaic note 1").append(entry_name).append(after_signature);
}

}  // namespace

dht::Key NoteName::key(const PublisherId& publisher) const {
  static_assert(layout::kCatalogueShards == 256);
  return layout::catalogue_key(layout::tag_of(bytes_of(publisher)), hash[0]);
}

NoteRank NoteRank::of(std::string_view sealed) {
  ByteReader reader(sealed);
  const std::string_view signature = reader.take(crypto_sign_BYTES);
  return {reader.read<Header>().stamp, layout::tag_of(signature)};
}

std::optional<PublisherId> publisher_of_note(const dht::Entry& entry) {
  if (!entry.name.starts_with(kNoteKind) || entry.name.size() != sizeof(NoteName) ||
      entry.value.size() < kLeastSealedBytes || entry.value.size() > kMostSealedBytes) {
    return std::nullopt;
  }
  const std::string_view after_signature = entry.value.substr(crypto_sign_BYTES);
  const PublisherId publisher = author_of_note(entry.value);
  const bool is_genuine =
      ByteReader(entry.name).read<NoteName>().key(publisher) == entry.key &&
      is_signed_by(publisher, signed_message(entry.name, after_signature), entry.value.substr(0, crypto_sign_BYTES));
  return is_genuine ? std::optional(publisher) : std::nullopt;
}

PublisherId author_of_note(std::string_view sealed) {
  ByteReader reader(sealed);
  reader.take(crypto_sign_BYTES);
  return reader.read<Header>().publisher;
}

NoteSealer::NoteSealer(const PublisherSeed& seed, Readers readers)
    : NoteSealer(PublisherKey(seed).id(), readers == Readers::all ? PublisherKey(seed).id() : seed) {
  signer_.emplace(seed);
}

NoteSealer::NoteSealer(const PublisherId& publisher, const Secret& source) : publisher_(publisher) {
  uint64_t number = 0;
  for (Secret* secret : {&naming_secret_, &nonce_secret_, &cipher_secret_}) {
    crypto_kdf_derive_from_key(secret->data(), secret->size(), ++number, "mosnotes", source.data());
  }
}

NoteName NoteSealer::name_of(std::string_view kind, std::string_view key) const {
  return {.kind = keyed_hash<decltype(NoteName::kind)>(naming_secret_, pair_of(kind, "")),
          .hash = keyed_hash<NoteHash>(naming_secret_, pair_of(kind, key))};
}

std::string NoteSealer::seal(const Note& note, uint64_t stamp) const {
  const std::string name(bytes_of(name_of(note.kind, note.key)));
  const std::string plain = note.value.empty() ? "" : pair_of(note.key, note.value);
  // A nonce that follows from all that is sealed repeats only with it, whatever the peer's source of randomness.
  const Header header{publisher(), stamp,
                      keyed_hash<Nonce>(nonce_secret_, std::string(bytes_of(stamp)) + name + plain)};
  std::string cipher(plain.size() + crypto_secretbox_MACBYTES, '\0');
  crypto_secretbox_easy(reinterpret_cast<uint8_t*>(cipher.data()), unsigned_bytes(plain), plain.size(),
                        header.nonce.data(), cipher_secret_.data());
  const std::string after_signature = std::string(bytes_of(header)) + cipher;
  return signer_.value().sign(signed_message(name, after_signature)) + after_signature;
}

std::optional<Note> NoteSealer::open(std::string_view kind, const dht::Entry& entry) const {
  if (entry.value.size() <= kLeastSealedBytes || author_of_note(entry.value) != publisher_) {
    return std::nullopt;
  }
  ByteReader sealed(entry.value.substr(crypto_sign_BYTES));
  const Nonce nonce = sealed.read<Header>().nonce;
  std::string plain(entry.value.size() - kLeastSealedBytes, '\0');
  if (crypto_secretbox_open_easy(reinterpret_cast<uint8_t*>(plain.data()), unsigned_bytes(sealed.rest()),
                                 sealed.rest().size(), nonce.data(), cipher_secret_.data()) != 0) {
    return std::nullopt;
  }
  ByteReader reader(plain);
  const std::string_view key = reader.take(reader.read<uint16_t>());
  return Note{std::string(kind), std::string(key), std::string(reader.rest())};
}

}  // namespace mosaic::search
