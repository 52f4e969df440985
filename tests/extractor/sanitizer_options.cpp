// GLib's locks are futexes that the thread sanitizer cannot see, so it would report races all over libvips. The options
// are linked in, since the extractor is started without an environment.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __tsan_default_options() { return "ignore_noninstrumented_modules=1"; }
