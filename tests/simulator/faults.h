// The kinds of fault that took effect in a run, so that a campaign can show what it has tested.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace mosaic::simulator {

enum class Fault : uint8_t {
  lost_datagram,
  duplicated_datagram,
  late_datagram,
  partition,
  one_way_partition,
  lost_method,
  pause,
  drift,
  clean_stop,
  crash,
  power_cut,
  power_cut_everywhere,
  join,
  leave,
  death,
  new_address,
  torn_file,
  old_disk,
  empty_disk,
  damaged_disk,
  full_disk,
  slow_disk,
  failing_syncs,
  thin_line,
  lossy_line,
  narrow_line,
  stutter,
  slow_machine,
  machine_outage,
  racing_edit,
  abandoned_write,
  near_twins,
  leave_beside_deaths,
  death_of_leftover_voter,
  recover,
  foreign_folder,
  lone_recover,
  fork,
  rejoin,
  interrupted_hand_in,
  frozen_machine,
  frozen_region,
  frozen_handover,
  backup,
  restore,
};

inline constexpr auto kFaultNames = std::to_array<std::string_view>({"lost datagrams",
                                                                     "duplicated datagrams",
                                                                     "late datagrams",
                                                                     "partitions",
                                                                     "one-way partitions",
                                                                     "lost methods",
                                                                     "pauses",
                                                                     "drifts",
                                                                     "clean stops",
                                                                     "crashes",
                                                                     "power cuts",
                                                                     "power cuts everywhere",
                                                                     "joins",
                                                                     "leaves",
                                                                     "deaths",
                                                                     "new addresses",
                                                                     "torn files",
                                                                     "old disks",
                                                                     "empty disks",
                                                                     "damaged disks",
                                                                     "full disks",
                                                                     "slow disks",
                                                                     "failing syncs",
                                                                     "thin lines",
                                                                     "lossy lines",
                                                                     "narrow lines",
                                                                     "stutters",
                                                                     "slow machines",
                                                                     "machine outages",
                                                                     "racing edits",
                                                                     "abandoned writes",
                                                                     "families of near twins",
                                                                     "leaves beside deaths",
                                                                     "deaths among three leftover voters",
                                                                     "recoveries",
                                                                     "foreign folders",
                                                                     "lone recoveries",
                                                                     "recoveries beside live holders",
                                                                     "rejoins",
                                                                     "interrupted hand-ins",
                                                                     "frozen machines",
                                                                     "frozen regions",
                                                                     "freezes in a handover",
                                                                     "backups",
                                                                     "restores"});
static_assert(kFaultNames.size() == static_cast<size_t>(Fault::restore) + 1);

struct FaultCounts {
  void add(Fault fault, uint64_t count = 1) { by_kind.at(static_cast<size_t>(fault)) += count; }
  bool operator==(const FaultCounts&) const = default;

  std::array<uint64_t, kFaultNames.size()> by_kind{};
};

}  // namespace mosaic::simulator
