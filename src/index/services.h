// The index's numbers on the wire.
#pragma once

#include "dht/reads/reads.h"
#include "transport/rpc.h"

namespace mosaic::index {

inline constexpr dht::ServiceId kLookupService{0};
inline constexpr dht::ServiceId kAuditService{1};
inline constexpr dht::ServiceId kWordLoadService{2};
inline constexpr dht::ServiceId kSampleService{3};
// Lookups that call a roll, which take longer.
inline constexpr dht::ServiceId kRollService{4};

inline constexpr transport::Method kListWordsMethod{40, transport::Priority::write};

}  // namespace mosaic::index
