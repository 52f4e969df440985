// Starting, finding and stopping peer processes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace mosaic::tools::cluster {

// In a session of its own, with its output appended to `log`. Throws std::system_error.
pid_t start_process(const std::vector<std::string>& command, const std::filesystem::path& log);
// Waits for a child, and says whether it exited with 0.
bool succeeded(pid_t child);
bool is_running(pid_t process);

// The processes of `mosaic peer --data FOLDER`, by folder. A remembered process id proves nothing: the system reuses
// ids, and anyone may have restarted a peer.
std::map<std::string, pid_t> find_peer_processes();

// Returns once they are gone. Those that outlast `signal` by 20 s are killed.
void stop_processes(const std::vector<pid_t>& processes, int signal);

}  // namespace mosaic::tools::cluster
