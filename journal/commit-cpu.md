# Where a commit's CPU goes
