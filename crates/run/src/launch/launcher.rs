//! Detects that `mpirun` or `srun` has started several copies of this command. They must make one run together, or be
//! refused.

use crate::Error;
use crate::host::number_in;
use crate::resources::LayoutRequest;

/// Slurm numbers the batch script, the shell of `salloc` and other steps of its own from here.
const SPECIAL_STEPS: u32 = 0xffff_fff0;

/// What started this process, as its environment tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Launcher {
    /// How many copies it started. Some launchers leave it to MPI to say.
    pub tasks: Option<u32>,
    /// Which of them this is.
    pub task: u32,
    /// Whether no two of them share a node.
    pub one_a_node: bool,
    /// `srun` starts all kinds of programs, so it does not imply MPI as `mpirun` does.
    pub is_srun: bool,
}

impl Launcher {
    /// Without these variables, a process is not taken for one of several copies.
    pub const NUMBERS_OF_TASKS: [&str; 5] =
        ["OMPI_COMM_WORLD_RANK", "PMI_RANK", "PALS_RANKID", "PMIX_RANK", "SLURM_PROCID"];

    /// `None` for a launch by itself, also inside a batch script or an interactive allocation.
    pub fn detect() -> Option<Self> {
        Self::from_variables(number_in).filter(|launcher| launcher.tasks != Some(1))
    }

    /// An `mpirun` inside an allocation starts its daemons by `srun`, whose variables then describe those.
    fn from_variables(get: impl Fn(&str) -> Option<u32>) -> Option<Self> {
        let mpirun = |[task, tasks, tasks_here]: [&str; 3]| {
            let one_a_node = get(tasks_here) == Some(1);
            Some(Self { task: get(task)?, tasks: get(tasks), one_a_node, is_srun: false })
        };
        let open_mpi = ["OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_LOCAL_SIZE"];
        let hydra = ["PMI_RANK", "PMI_SIZE", "MPI_LOCALNRANKS"];
        let pals = ["PALS_RANKID", "PMI_SIZE", "PALS_LOCAL_SIZE"];
        if let Some(known) = [open_mpi, hydra, pals].into_iter().find(|[.., here]| get(here).is_some()) {
            return mpirun(known);
        }
        match (get("SLURM_STEP_ID"), get("SLURM_STEP_NUM_TASKS")) {
            // Of the tasks of `srun --pty`, only one has a terminal and so a user.
            (Some(step), _) if step >= SPECIAL_STEPS || get("SLURM_PTY_PORT").is_some() => None,
            (Some(_), Some(tasks)) => Some(Self {
                tasks: Some(tasks),
                task: get("SLURM_PROCID")?,
                one_a_node: get("SLURM_STEP_NUM_NODES") == Some(tasks),
                is_srun: true,
            }),
            _ => mpirun(hydra).or_else(|| mpirun(["PMIX_RANK", "PMIX_SIZE", "PMIX_LOCAL_SIZE"])),
        }
    }

    /// Makes each copy a machine of one run over TCP.
    pub fn spread(&self, layout: &mut LayoutRequest) -> Result<(), Error> {
        let Some(tasks) = self.tasks.filter(|_| self.one_a_node) else {
            let launcher = if self.is_srun { "srun --ntasks-per-node=1" } else { "one copy on each node" };
            return Err(Error::Refused(format!(
                "several copies were started on one node, but over TCP a node takes one, which starts its own \
                 ranks; use {launcher}, or --transport mpi"
            )));
        };
        // Keep a number that the user gave: a smaller one leaves spares, and a larger one expects machines from
        // elsewhere.
        if layout.machines == 1 {
            layout.machines = tasks;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SRUN: &str = "SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=4 SLURM_STEP_NUM_NODES=4 SLURM_PROCID=3";

    fn detect(variables: &str) -> Option<Launcher> {
        let get = |name: &str| {
            let mut pairs = variables.split(' ').filter_map(|pair| pair.split_once('='));
            pairs.rfind(|(key, _)| *key == name)?.1.parse().ok()
        };
        Launcher::from_variables(get)
    }

    #[test]
    fn scripts_and_shells_in_an_allocation_are_launches_by_themselves() {
        assert_eq!(detect("SLURM_NTASKS=4 SLURM_NNODES=4 SLURM_PROCID=0"), None);
        assert_eq!(detect(&format!("{SRUN} SLURM_STEP_ID=4294967290")), None);
        assert_eq!(detect(&format!("{SRUN} SLURM_PTY_PORT=4000")), None);
    }

    #[test]
    fn srun_gives_a_machine_a_node_and_no_more() {
        let mut layout = LayoutRequest::default();
        detect(&format!("{SRUN} PMI_RANK=3 PMI_SIZE=4")).unwrap().spread(&mut layout).unwrap();
        assert_eq!(layout.machines, 4);
        assert!(detect(&format!("{SRUN} SLURM_STEP_NUM_NODES=2")).unwrap().spread(&mut layout).is_err());
    }

    #[test]
    fn mpirun_counts_for_more_than_the_step_of_its_daemons() {
        let expected = Some(Launcher { tasks: Some(64), task: 9, one_a_node: false, is_srun: false });
        let open_mpi = "OMPI_COMM_WORLD_RANK=9 OMPI_COMM_WORLD_SIZE=64 OMPI_COMM_WORLD_LOCAL_SIZE=16";
        assert_eq!(detect(&format!("{SRUN} {open_mpi}")), expected);
        assert_eq!(detect(&format!("{SRUN} PMI_RANK=9 PMI_SIZE=64 MPI_LOCALNRANKS=16")), expected);
    }
}
