#pragma once

#include "transport/rpc.h"

namespace mosaic::dht {

// A change of format takes a new id.
inline constexpr transport::Method kNewsMethod{25, transport::Priority::control};
inline constexpr transport::Method kFetchMethod{26, transport::Priority::background};
inline constexpr transport::Method kSecondMethod{27, transport::Priority::control};
inline constexpr transport::Method kFindRouteMethod{23, transport::Priority::search};
inline constexpr transport::Method kReadMethod{24, transport::Priority::search};
inline constexpr transport::Method kHearMethod{21, transport::Priority::search};
inline constexpr transport::Method kTellMethod{22, transport::Priority::search};
inline constexpr transport::Method kAskTellerMethod{31, transport::Priority::search};
inline constexpr transport::Method kRecheckMethod{30, transport::Priority::search};
inline constexpr transport::Method kWhereMethod{37, transport::Priority::background};
inline constexpr transport::Method kWhoIsFarMethod{38, transport::Priority::background};
inline constexpr transport::Method kJoinNearestMethod{39, transport::Priority::background};

}  // namespace mosaic::dht
