// Who is slow, known before they are asked. Each peer measures its own lag, and says so if it is far above the usual.
// That word spreads on datagrams that travel anyway. See journal/grades.md.
#pragma once

#include "dht/directory/grade_book.h"
#include "dht/directory/lag_meter.h"
#include "dht/directory/peer_table.h"
#include "dht/running_quantile.h"
#include "transport/latest_figures.h"
#include "transport/rider.h"

namespace mosaic::dht {

// From the first a machine stalls often, or a queue has just begun. From the second it has a standing one.
inline constexpr Duration kLagOfStalls = 10ms;
inline constexpr Duration kLagOfAQueue = 50ms;

class Grades final : private transport::Rider {
 public:
  Grades(const Clock& clock, transport::Rpc& rpc, const PeerTable& peers);
  ~Grades() override { rpc_.set_rider(nullptr); }

  // How much longer than its distance explains a request to the peer is likely to take. Zero for all but the slow.
  // It is a hint, and some seconds old.
  Duration lag_of(const PeerInfo& peer) const;
  Duration lag_of(PeerId id) const;
  // This peer's, as it measures it just now. It counts only as far as its grade bears it out.
  Duration own_lag() const { return std::min(own_, 2 * lag_of(peers_.self())); }
  size_t count_machines(Duration least_lag) const;
  // More than have a bad line by chance.
  bool do_many_machines_lag(Duration least) const;
  // So few lag that much that the others can do without them.
  bool can_spare_machines(Duration least_lag) const;

 private:
  void board(size_t room, std::string& out) override;
  void alight(Address from, std::string_view bytes, std::optional<Duration> age) override;
  void note_wait(Duration waited) override { meter_.add_wait(waited); }
  void note_round_trip(Address other, Duration round_trip) override;
  void note_loss(Address other) override { meter_.add_loss(other); }

  bool takes_part() const;
  bool is_mate(Address other) const;
  Duration lag_of(Subject subject) const;
  GradeBook& book_of(Subject subject);
  // The least time between two grades of the subject.
  Duration gap_for(Subject subject) const;
  bool has_expired(GradeBook::Grade grade, Duration now) const;
  void review(Duration elapsed);
  // Gives the subject a grade if its mean lag stands out from `norm`, or withdraws it.
  void grade(Subject subject, Duration mean, Duration norm);

  const Clock& clock_;
  transport::Rpc& rpc_;
  const PeerTable& peers_;
  LagMeter meter_;
  // Apart, so that the news of many peers does not crowd out that of their machine.
  GradeBook of_machines_;
  GradeBook of_peers_;
  // Lags, as their peers measure them: this one's, that of the quicker ones elsewhere, and those on this machine.
  Duration own_{};
  RunningQuantile usual_;
  transport::LatestFigures<Duration> of_mates_;
  // Over the time that their grades must last.
  Duration mean_of_peer_{};
  Duration mean_of_machine_{};
  Time reviewed_at_ = clock_.now();
};

}  // namespace mosaic::dht
