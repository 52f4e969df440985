// Notices that a holder's public address has changed, as a home's does now and then. journal/changing-addresses.md
#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <optional>
#include <vector>

#include "search/node.h"

namespace mosaic::app {

struct Place {
  Address listen;
  Address advertise;
};

// A holder is answered at the address that it advertises, so after a change it gets no replies. It then asks other
// peers, from a second socket and as a client, where its packets come from. They answer only if they reach this very
// process there, at its advertised port.
class AddressWatch {
 public:
  // Also answers other peers' questions. `on_move` is called at most once, with where to start again.
  AddressWatch(Runtime& runtime, boost::asio::io_context& io, search::Node& node, const search::NodeOptions& options,
               Address listen, std::function<void(Place)> on_move);

 private:
  Task<> watch();
  std::vector<Address> choose_helpers();
  Task<std::optional<Place>> locate(std::vector<Address> helpers);

  Runtime& runtime_;
  boost::asio::io_context& io_;
  search::Node& node_;
  const search::NodeOptions& options_;
  Address listen_;
  std::function<void(Place)> on_move_;
  TaskScope tasks_;
};

}  // namespace mosaic::app
