//! A parallel map on all cores.

use std::{
    num::NonZero,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

/// Returns `compute(index)` for each index below `count`, in order.
pub fn map_indexes<T: Send + Sync>(count: usize, compute: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let results: Vec<_> = (0..count).map(|_| OnceLock::new()).collect();
    run_on_all_cores(count, &|index| _ = results[index].set(compute(index)));
    results.into_iter().filter_map(OnceLock::into_inner).collect()
}

fn run_on_all_cores(task_count: usize, run_task: &(dyn Fn(usize) + Sync)) {
    let next_index = AtomicUsize::new(0);
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, NonZero::get) {
            let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
            scope.spawn(move || indexes.take_while(|&index| index < task_count).for_each(run_task));
        }
    });
}
