#include "dht/gossip/digest_tree.h"

#include <span>

#include "runtime/bytes.h"

namespace mosaic::dht {

void DigestTree::toggle(Key place, uint64_t hash) {
  const auto leaf = static_cast<uint32_t>(static_cast<uint64_t>(place) >> (64 - kLeafDepth));
  digests_[0] ^= hash;
  digests_[1 + (leaf / kFanOut)] ^= hash;
  digests_[kFirstLeaf + leaf] ^= hash;
}

std::string_view DigestTree::children(uint32_t node) const {
  return bytes_of_all(std::span<const uint64_t>(digests_).subspan(first_child(node), kFanOut));
}

}  // namespace mosaic::dht
