#pragma once

#include "runtime/runtime.h"

namespace mosaic::real {

// Harm done on purpose to the datagrams that a peer sends, to try a bad network without root.
struct Impairment {
  // From 0 to 1.
  double loss = 0;
  Duration delay{};
  // Datagrams to this host go unharmed, so that each loopback host can stand for a region.
  uint32_t spared_host = 0;

  bool operator==(const Impairment&) const = default;
};

// It must live for as long as the clock runs.
class ImpairedNetwork final : public Network {
 public:
  ImpairedNetwork(Network& inner, Clock& clock, Random& random, Impairment impairment)
      : inner_(inner), clock_(clock), random_(random), impairment_(impairment) {}

  void send(Address to, std::string_view datagrams) override;
  void set_receiver(Receiver receiver) override { inner_.set_receiver(std::move(receiver)); }
  Duration waited() const override { return inner_.waited(); }
  void hold_sends() override { inner_.hold_sends(); }
  void release_sends() override { inner_.release_sends(); }

 private:
  Network& inner_;
  Clock& clock_;
  Random& random_;
  Impairment impairment_;
};

}  // namespace mosaic::real
