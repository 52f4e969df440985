#pragma once

namespace mosaic {

// The address and thread sanitizers map terabytes of shadow memory, which a limit on a process's memory would count.
inline constexpr bool kHasShadowMemory = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);

}  // namespace mosaic
