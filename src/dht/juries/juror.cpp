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
  if (time_.is_credible(summons.to_tell) && co_await seats_.remember(summons.to_tell)) {
    time_.hear(summons.to_tell);
    told_ = std::max(told_, summons.to_tell);
    if (summons.about != Incarnation::unknown) {
      note_drop({summons.about, summons.to_tell});
    }
    reply(testify(summons, &JurySeats::Seat::may_be_told).bytes());
  }
}

void Juror::note_drop(Drop drop) {
  // Those of half an hour, when a hundredth of a large network is stalled.
  constexpr size_t kMostDrops = 1024;
  if (drop.holder == kEveryHolder) {
    any_dropped_at_ = std::max(any_dropped_at_, drop.end);
  } else if (drops_.push_back(drop); drops_.size() > kMostDrops) {
    any_dropped_at_ = std::max(any_dropped_at_, drops_.front().end);
    drops_.pop_front();
  }
}

Duration Juror::last_drop_of(Incarnation holder) const {
  Duration last = any_dropped_at_;
  for (const Drop& drop : drops_) {
    last = std::max(last, drop.holder == holder ? drop.end : 0s);
  }
  return last;
}

Testimony Juror::testify(const Summons& summons, bool JurySeats::Seat::* counts) const {
  const bool is_about_one = summons.about != Incarnation::unknown;
  Testimony testimony{.latest = is_about_one ? last_drop_of(summons.about) : told_, .items = {}};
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
      testimony.latest = std::max(testimony.latest, is_about_one ? seat->seated : seat->told);
    }
  }
  return testimony;
}

}  // namespace mosaic::dht
