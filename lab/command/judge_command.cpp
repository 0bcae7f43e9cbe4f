#include "command/command.h"
#include "record/record_files.h"

namespace tidemesh::lab {

Command add_judge_command(CLI::App& app) {
  struct Flags {
    std::filesystem::path folder;
    OutputFlags output;
    unsigned threads;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* parser = app.add_subcommand("judge", "Judge a run again from the folder that --record wrote");
  parser->add_option("FOLDER", flags->folder, "See lab/record/README.md")->required();
  flags->output.add_to(*parser);
  add_threads_flag(*parser, flags->threads);

  return {parser, [flags] {
            return read_record(flags->folder).and_then([&](const Record& record) {
              return flags->output.conclude(record, flags->threads);
            });
          }};
}

}  // namespace tidemesh::lab
