#include "dht/juries/juror.h"

#include <algorithm>

#include "dht/routing_methods.h"

namespace mosaic::dht {

Juror::Juror(transport::Rpc& rpc, JurySeats& seats) : time_(rpc.shared_clock()), seats_(seats) {
  rpc.serve(kHearMethod, [this](const transport::Request& request) {
    if (const std::optional<Summons> summons = Summons::parse(request.body)) {
      request.reply(testify(*summons, &JurySeats::Seat::may_be_heard).bytes());
    }
  });
  rpc.serve(kTellMethod, [this](transport::Request request) {
    if (std::optional<Summons> summons = Summons::parse(request.body)) {
      tasks_.spawn(take_telling(std::move(*summons), std::move(request.reply)));
    }
  });
}

Task<> Juror::take_telling(Summons summons, std::function<void(std::string)> reply) {
  if (co_await seats_.remember(summons.to_tell)) {
    time_.hear(summons.to_tell);
    told_ = std::max(told_, summons.to_tell);
    reply(testify(summons, &JurySeats::Seat::may_be_told).bytes());
  }
}

Testimony Juror::testify(const Summons& summons, bool JurySeats::Seat::* counts) const {
  Testimony testimony{.latest = told_, .items = {}};
  std::optional<JurySeats::Seat> seat;
  for (const auto& [jury, digest] : summons.items) {
    if (!seat || !seat->range.contains(key_of_jury(jury))) {
      seat = seats_.seat_at(key_of_jury(jury));
      testimony.items.emplace_back();
    }
    Testimony::Item& item = testimony.items.back();
    ++item.juries;
    if (seat) {
      item.counts = (*seat).*counts;
      item.epoch = seat->epoch;
      item.rebuild = seat->rebuild;
      item.voter_count = seat->voters.size();
      if (digest != digest_of(seat->voters)) {
        item.voters = seat->voters;
      }
      testimony.latest = std::max(testimony.latest, seat->told);
    }
  }
  return testimony;
}

}  // namespace mosaic::dht
