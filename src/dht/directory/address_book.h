#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "dht/directory/peer_table.h"
#include "dht/gossip/partners.h"
#include "runtime/runtime.h"

namespace mosaic::dht {

inline constexpr size_t kMaxRemembered = 64;

// Chooses gossip partners, and keeps some addresses on disk so that the next run needs no invite.
class AddressBook : public Partners {
 public:
  // Throws UnreadableFile, since it would replace addresses that may be the only way back to the network.
  AddressBook(Runtime& runtime, PeerTable& peers, std::vector<Address> contacts);

  // Some peers that this one has lately known, as its disk has them. A damaged or unreadable file counts as none.
  static std::vector<Address> saved_addresses(Disk& disk);

  // The live peer at each address that this run or an earlier one has kept. Where there is none, only the address is
  // set.
  std::vector<PeerInfo> remembered_peers() const;

  // Among its contacts and the addresses that it remembers.
  bool has_only(Address address) const;

  // Call it when the peers have changed.
  void save_soon();

  size_t network_size() const override { return peers_.count(); }
  std::optional<transport::Contact> random_partner() override;
  std::optional<transport::Contact> peer_to_probe() override;
  std::optional<transport::Contact> seed() override;
  std::optional<transport::Contact> long_shot() override;
  void unreachable(transport::Contact contact) override;
  void introduce(const Topic::Visitor& visit) override;
  void refer(uint32_t machine, const Topic::Visitor& visit) override;

  uint32_t machine() const override { return peers_.self().machine; }
  size_t machine_count() const override { return peers_.machine_count(); }
  size_t mate_count() const override { return peers_.mates().size(); }
  bool is_gateway() const override;
  std::optional<transport::Contact> parent(bool any) override;
  std::optional<transport::Contact> random_gateway() override;

 private:
  bool has_saved_enough() const;
  void save();

  Runtime& runtime_;
  PeerTable& peers_;
  std::vector<Address> contacts_;
  std::vector<Address> remembered_;
  // The peers that were alive at the last save, as far as it names them.
  std::vector<PeerInfo> saved_;
  uint64_t seeds_given_ = 0;
  Time last_saved_;
  Duration save_gap_;
  Time save_due_;
  Timer save_timer_;
};

}  // namespace mosaic::dht
