#include <CLI/CLI.hpp>

#include "command/command.h"
#include "sim/vector_gcm.h"

std::unique_ptr<tidemesh::Gcm> tidemesh::make_gcm(ByteView key) {
  std::unique_ptr<Gcm> quickest = lab::make_vector_gcm(key);
  return quickest ? std::move(quickest) : make_openssl_gcm(key);
}

int main(int argc, char** argv) {
  using namespace tidemesh::lab;

  CLI::App app{
      "Plays a meeting that a scenario describes, and judges it from outside.\n"
      "Exit 0: all held. 1: a promise or an expectation did not. 2: bad input. 3: the host was too slow.",
      "tidemesh-lab"};
  app.require_subcommand(1);
  const Command commands[] = {add_sim_command(app), add_run_command(app), add_chaos_command(app),
                              add_judge_command(app)};

  const auto refuse = [](std::string_view why) {
    fmt::print(stderr, "tidemesh-lab: {}\n", why);
    return kExitBadInput;
  };
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::ParseError& error) {
    return refuse(fmt::format("{}; see --help", error.what()));
  }

  const auto chosen =
      std::ranges::find_if(commands, [](const Command& each) { return each.parser->parsed(); });
  const tidemesh::Result<int> exit_code = chosen->run();
  return exit_code ? *exit_code : refuse(exit_code.error().message);
}
