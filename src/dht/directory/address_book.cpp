#include "dht/directory/address_book.h"

#include <algorithm>
#include <ranges>
#include <string>
#include <utility>

#include "dht/config.h"
#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr const char* kFileName = "addresses";
constexpr uint32_t kFormatVersion = 1;
constexpr size_t kStrangersReferred = 8;
constexpr size_t kMatesReferred = 64;
constexpr uint64_t kKnocksAtHome = 2;
constexpr size_t kChildren = 4;
// Saves are quick to follow a start, when there is the most to learn, and then ever rarer, unless the file names too
// few live peers to find the network by.
constexpr size_t kFewestLiveSaved = 16;
constexpr Duration kShortestSaveGap = 500ms;
constexpr Duration kLongestSaveGap = 10min;

std::vector<Address> addresses_in(const std::shared_ptr<const MappedFile>& file) {
  std::vector<Address> addresses;
  if (file) {
    ByteReader reader(file->bytes());
    const auto checksum = reader.read<uint64_t>();
    if (checksum == hash64(reader.rest()) && reader.read<uint32_t>() == kFormatVersion) {
      while (!reader.done()) {
        addresses.push_back(Address::unpack(reader.read<uint64_t>()));
      }
    }
  }
  return addresses;
}

}  // namespace

std::vector<Address> AddressBook::saved_addresses(Disk& disk) { return addresses_in(disk.map_if_readable(kFileName)); }

AddressBook::AddressBook(Runtime& runtime, PeerTable& peers, std::vector<Address> contacts)
    : runtime_(runtime),
      peers_(peers),
      contacts_(std::move(contacts)),
      remembered_(addresses_in(runtime.disk.map(kFileName))),
      last_saved_(runtime.clock.now()),
      save_gap_(kShortestSaveGap),
      save_timer_(runtime.clock) {
  std::erase(contacts_, peers.self().address);
  std::ranges::sort(contacts_);
  std::erase(remembered_, peers.self().address);
}

std::vector<PeerInfo> AddressBook::remembered_peers() const {
  std::vector<PeerInfo> found(remembered_.size());
  std::ranges::transform(remembered_, found.begin(), [this](Address address) {
    return peers_.at_address(address).value_or(PeerInfo{.address = address});
  });
  return found;
}

bool AddressBook::has_only(Address address) const {
  const auto is_it = [address](Address known) { return known == address; };
  return std::ranges::all_of(contacts_, is_it) && std::ranges::all_of(remembered_, is_it);
}

void AddressBook::save_soon() {
  const Time due = last_saved_ + (has_saved_enough() ? save_gap_ : kShortestSaveGap);
  if (!save_timer_.pending() || due < save_due_) {
    save_due_ = due;
    save_timer_.set(due, [this] { save(); });
  }
}

bool AddressBook::has_saved_enough() const {
  size_t lacking = std::min(kFewestLiveSaved, peers_.count());
  for (auto peer = saved_.begin(); peer != saved_.end() && lacking > 0; ++peer) {
    const PeerRow* row = peers_.find(peer->id);
    lacking -= row != nullptr && row->alive() && row->info.address == peer->address ? 1 : 0;
  }
  return lacking == 0;
}

void AddressBook::save() {
  last_saved_ = runtime_.clock.now();
  save_gap_ = std::min(2 * save_gap_, kLongestSaveGap);
  peers_.forget_long_gone();

  std::vector<Address> addresses;
  const auto remember = [&](Address address) {
    if (addresses.size() < kMaxRemembered && address != peers_.self().address &&
        std::ranges::find(addresses, address) == addresses.end()) {
      addresses.push_back(address);
    }
  };
  // Half of the room is left for older addresses, in case this peer is on the small side of a partition.
  saved_ = peers_.sample(kMaxRemembered / 2);
  for (const PeerInfo& peer : saved_) {
    remember(peer.address);
  }
  std::ranges::for_each(remembered_, remember);
  const bool changed = !std::ranges::is_permutation(addresses, remembered_);
  remembered_ = std::move(addresses);
  if (!changed) {
    return;
  }

  std::string body;
  append(body, kFormatVersion);
  for (const Address address : remembered_) {
    append(body, address.packed());
  }
  // If the write fails, the older file still serves.
  (void)runtime_.disk.replace(kFileName, std::string(bytes_of(hash64(body))) + body);
}

std::optional<transport::Contact> AddressBook::random_partner() {
  for (const PeerInfo& peer : peers_.sample(2)) {
    if (peer.id != peers_.self().id) {
      return peer.contact();
    }
  }
  return std::nullopt;
}

std::optional<transport::Contact> AddressBook::peer_to_probe() {
  constexpr size_t kTimesAsOften = 32;
  const std::set<PeerId>& owing = peers_.owing_records();
  if (!owing.empty() && runtime_.random.below(peers_.count() + kTimesAsOften) < kTimesAsOften) {
    const PeerId id = *std::next(owing.begin(), static_cast<ptrdiff_t>(runtime_.random.below(owing.size())));
    if (id != peers_.self().id) {
      return peers_.find(id)->info.contact();
    }
  }
  return random_partner();
}

// Remembered addresses go first, so that a network that restarts does not descend on the invite's contacts.
std::optional<transport::Contact> AddressBook::seed() {
  const bool contact_turn = ++seeds_given_ % 3 == 0 && !contacts_.empty();
  // So does a contact that may be the gateway of this machine.
  const auto above = std::ranges::lower_bound(contacts_, peers_.self().address);
  if (seeds_given_ <= kKnocksAtHome && remembered_.empty() && above != contacts_.begin() &&
      std::prev(above)->host == peers_.self().address.host) {
    return transport::Contact{*std::prev(above)};
  }
  const std::vector<Address>& pool = contact_turn || remembered_.empty() ? contacts_ : remembered_;
  if (pool.empty()) {
    return std::nullopt;
  }
  return transport::Contact{pool[runtime_.random.below(pool.size())]};
}

std::optional<transport::Contact> AddressBook::long_shot() {
  const auto any_of = [this](const std::vector<Address>& pool) { return pool[runtime_.random.below(pool.size())]; };
  std::vector<Address> pool = contacts_;
  if (!remembered_.empty()) {
    pool.push_back(any_of(remembered_));
  }
  const std::optional<PeerInfo> missing = peers_.sample_missing();
  // A large network's calls would fill the router of a peer that has left to spare it.
  const bool is_spared =
      missing && peers_.count() >= kLeastPeersForTeams && peers_.find(missing->id)->condition.leaving;
  if (missing && !is_spared && missing->address != peers_.self().address) {
    pool.push_back(missing->address);
  }
  std::erase_if(pool, [this](Address address) { return peers_.at_address(address).has_value(); });
  if (pool.empty()) {
    return std::nullopt;
  }
  // Most turns go to a missing peer, since that is how a partition shows.
  const bool its_turn = missing && pool.back() == missing->address && runtime_.random.below(4) != 0;
  return its_turn ? missing->contact() : transport::Contact{any_of(pool)};
}

void AddressBook::unreachable(transport::Contact contact) {
  if (const auto peer = peers_.at_address(contact.address); peer && peer->incarnation == contact.incarnation) {
    peers_.report_gone(*peer);
  }
}

void AddressBook::introduce(const Topic::Visitor& visit) {
  if (const PeerRow* self = peers_.find(peers_.self().id)) {
    visit(self->fact());
  }
}

void AddressBook::refer(uint32_t machine, const Topic::Visitor& visit) {
  if (machine == peers_.self().machine) {
    for (const auto& [address, id] : peers_.mates() | std::views::take(kMatesReferred)) {
      visit(peers_.find(id)->fact());
    }
  } else if (const PeerRow* gateway = peers_.first_on(machine)) {
    visit(gateway->fact());
  }
  for (const PeerInfo& peer : peers_.sample(kStrangersReferred)) {
    visit((peers_.count() >= kLeastPeersForTeams ? peers_.first_on(peer.machine) : peers_.find(peer.id))->fact());
  }
}

bool AddressBook::is_gateway() const {
  return peers_.mates().empty() || peers_.mates().begin()->first >= peers_.self().address;
}

std::optional<transport::Contact> AddressBook::parent(bool any) {
  const PeerTable::Mates& mates = peers_.mates();
  const auto rank = static_cast<size_t>(std::distance(mates.begin(), mates.lower_bound({peers_.self().address, {}})));
  if (rank == 0) {
    return std::nullopt;
  }
  // Leaving out the nearer half keeps the tree shallow.
  const size_t chosen =
      any ? runtime_.random.below(std::min(rank, std::max(2 * kChildren, rank / 2))) : (rank - 1) / kChildren;
  return peers_.find(std::next(mates.begin(), static_cast<ptrdiff_t>(chosen))->second)->info.contact();
}

std::optional<transport::Contact> AddressBook::random_gateway() {
  for (const PeerInfo& peer : peers_.sample(kStrangersReferred)) {
    if (peer.machine != machine()) {
      return peers_.first_on(peer.machine)->info.contact();
    }
  }
  return std::nullopt;
}

}  // namespace mosaic::dht
