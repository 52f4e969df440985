#pragma once

#include <optional>
#include <string_view>

#include "search/blocks.h"

namespace mosaic::members {

// All that the stewards have ever decided on, without the reasons.
struct BlockHistory {
  search::Blocks in_force;
  search::Blocks lifted;

  // Nothing if the file is damaged.
  static std::optional<BlockHistory> in_file(std::string_view orders_file);
  // Checks no signature. REQUIRES: the orders come in their ledger's sequence.
  void add(std::string_view signed_order);
};

}  // namespace mosaic::members
