#include "app/peer/invite.h"

#include <sodium.h>

#include <ranges>
#include <stdexcept>

#include "app/peer/secret_files.h"
#include "runtime/bytes.h"
#include "runtime/hash.h"
#include "transport/versions.h"

namespace mosaic::app {

namespace {

constexpr std::string_view kPrefix = "mosaic1-";
constexpr std::string_view kTicketPrefix = "mosaic2-";
constexpr size_t kContactBytes = sizeof(Address::host) + sizeof(Address::port);
constexpr int kAlphabet = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

uint32_t checksum(std::string_view bytes) { return static_cast<uint32_t>(hash64(bytes)); }

bool has_prefix(std::string_view text) { return text.starts_with(kPrefix) || text.starts_with(kTicketPrefix); }

}  // namespace

transport::NetworkSecret Invite::door_key() const { return ticket ? ticket->door_key : transport::door_key_of(secret); }

std::optional<Ipv6Host> Invite::ipv6_host_of(Address contact) const {
  const auto found = ipv6_hosts.find(contact);
  return found != ipv6_hosts.end() ? std::optional(found->second) : std::nullopt;
}

std::optional<Invite> Invite::parse(std::string_view text) {
  if (!has_prefix(text)) {
    return std::nullopt;
  }
  const bool has_ticket = text.starts_with(kTicketPrefix);
  text.remove_prefix(kPrefix.size());
  std::string bytes(text.size(), '\0');
  size_t length = 0;
  if (sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(), text.size(), " \r\n",
                        &length, nullptr, kAlphabet) != 0) {
    return std::nullopt;
  }
  ByteReader reader(std::string_view(bytes).substr(0, length));
  if (const auto expected = reader.read<uint32_t>(); expected != checksum(reader.rest())) {
    return std::nullopt;
  }
  Invite invite;
  if (has_ticket) {
    invite.ticket = reader.read<members::Ticket>();
    if (reader.rest().size() % kContactBytes != 0) {
      invite.sponsor = reader.read<dht::PeerId>();
    }
  } else {
    invite.secret = reader.read<transport::NetworkSecret>();
  }
  while (!reader.done() || (has_ticket && invite.contacts.empty())) {
    const Address contact{.host = reader.read<uint32_t>(), .port = reader.read<uint16_t>()};
    if (contact == Address() && !invite.contacts.empty()) {
      invite.ipv6_hosts[invite.contacts.back()] = reader.read<Ipv6Host>();
      reader.read<uint16_t>();
    } else {
      invite.contacts.push_back(contact);
    }
  }
  return reader.ok() && invite.contacts.size() <= kMaxContacts ? std::optional(invite) : std::nullopt;
}

std::string Invite::text() const {
  std::string payload(ticket ? bytes_of(*ticket) : bytes_of(secret));
  if (sponsor) {
    append(payload, *sponsor);
  }
  for (const Address contact : contacts | std::views::take(kMaxContacts)) {
    append(payload, contact.host);
    append(payload, contact.port);
    if (const std::optional<Ipv6Host> host = ipv6_host_of(contact)) {
      payload.append(sizeof contact.host + sizeof contact.port, '\0');
      append(payload, *host);
      append(payload, uint16_t{0});
    }
  }
  const std::string bytes = std::string(bytes_of(checksum(payload))) + payload;
  std::string encoded(sodium_base64_encoded_len(bytes.size(), kAlphabet) - 1, '\0');
  sodium_bin2base64(encoded.data(), encoded.size() + 1, reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), kAlphabet);
  return std::string(ticket ? kTicketPrefix : kPrefix) + encoded;
}

Invite require_invite(std::string_view option, std::string_view text) {
  std::error_code ignored;
  const bool is_file = !has_prefix(text) && std::filesystem::exists(text, ignored);
  std::optional<Invite> invite = Invite::parse(is_file ? read_trimmed(text).value_or("") : text);
  if (!invite) {
    throw std::runtime_error(
        std::string(option) + ": this invite is mistyped or cut short, or its file is missing. It starts with " +
        std::string(kPrefix) + " or " + std::string(kTicketPrefix) + ", and `mosaic invite` prints a new one");
  }
  return std::move(*invite);
}

}  // namespace mosaic::app
