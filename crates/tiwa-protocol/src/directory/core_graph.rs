//! The links between relay positions. Any two positions are at most 2 links apart.

use std::sync::OnceLock;

/// A relay's index in the core. A replacement inherits it, and so the same links.
pub(crate) type Position = u16;

/// The size of the smallest core, in which every two positions are linked.
pub(crate) const COMPLETE_CORE_SIZE: usize = 13;
/// The prime orders of the larger cores' polarity graphs.
const ORDERS: [usize; 5] = [5, 7, 11, 13, 17];

/// Returns each position's neighbours, in ascending order, in a core of `position_count` positions.
pub(crate) fn get_core_graph(position_count: usize) -> &'static [Vec<Position>] {
    static GRAPHS: [OnceLock<Vec<Vec<Position>>>; ORDERS.len() + 1] =
        [const { OnceLock::new() }; _];
    match ORDERS.iter().position(|order| order * order + order + 1 == position_count) {
        Some(index) => GRAPHS[index].get_or_init(|| build_polarity_graph(ORDERS[index])),
        None => GRAPHS[ORDERS.len()].get_or_init(|| build_graph(COMPLETE_CORE_SIZE, |_, _| true)),
    }
}

/// Links the orthogonal points of the projective plane modulo the prime `order`. Two points have one
/// common neighbour, unless they are linked and one of them is orthogonal to itself.
fn build_polarity_graph(order: usize) -> Vec<Vec<Position>> {
    let points: Vec<_> = ((0..order * order).map(|index| [1, index / order, index % order]))
        .chain((0..order).map(|index| [0, 1, index]))
        .chain([[0, 0, 1]])
        .collect();
    build_graph(points.len(), |first, second| {
        let products = points[first].iter().zip(points[second]).map(|(left, right)| left * right);
        products.sum::<usize>().is_multiple_of(order)
    })
}

fn build_graph(count: usize, is_linked: impl Fn(usize, usize) -> bool) -> Vec<Vec<Position>> {
    let list_neighbors = |first| {
        let neighbors = (0..count).filter(|&second| second != first && is_linked(first, second));
        neighbors.map(|position| position as Position).collect()
    };
    (0..count).map(list_neighbors).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unlinked_positions_of_a_polarity_graph_have_exactly_one_common_neighbor() {
        for (position_count, degree) in [(31, 6), (57, 8), (133, 12), (183, 14), (307, 18)] {
            let graph = get_core_graph(position_count);
            assert_eq!(graph.len(), position_count);
            for (first, neighbors) in (0..).zip(graph) {
                assert!([degree - 1, degree].contains(&neighbors.len()));
                for other_neighbors in &graph[..usize::from(first)] {
                    let count = neighbors.iter().filter(|it| other_neighbors.contains(it)).count();
                    assert!(count == 1 || (count == 0 && other_neighbors.contains(&first)));
                }
            }
        }
    }
}
