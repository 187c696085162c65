//! The grammar of expressions, which is Python's. Each function binds tighter than the one above it.

use super::lexer::TokenKind;
use super::parser::Parser;
use super::{Expression, ExpressionKind, Name};
use crate::error::Result;

/// Trees are walked by recursion, so this keeps any text from overflowing the stack.
const MOST_OPERATORS: usize = 200;
const COMPARISONS: &[&str] = &["<", "<=", ">", ">=", "==", "!="];

type ParsedExpression<'a> = Result<Expression<'a>>;

impl<'a> Parser<'a> {
    pub fn expression(&mut self) -> ParsedExpression<'a> {
        let chosen = self.disjunction()?;
        if self.operator(&["if"])?.is_none() {
            return Ok(chosen);
        }
        let condition = self.disjunction()?;
        if self.take(&["else"]).is_none() {
            return self.expected("\"else\"", "write \"a if condition else b\"");
        }
        Ok(call("if", vec![condition, chosen, self.expression()?]))
    }

    fn disjunction(&mut self) -> ParsedExpression<'a> {
        self.chain(&["or"], Self::conjunction)
    }

    fn conjunction(&mut self) -> ParsedExpression<'a> {
        self.chain(&["and"], Self::negation)
    }

    fn negation(&mut self) -> ParsedExpression<'a> {
        match self.operator(&["not"])? {
            Some(not) => Ok(call(not, vec![self.negation()?])),
            None => self.comparison(),
        }
    }

    fn comparison(&mut self) -> ParsedExpression<'a> {
        let left = self.sum()?;
        let Some(operator) = self.operator(COMPARISONS)? else { return Ok(left) };
        let right = self.sum()?;
        if self.take(COMPARISONS).is_some() {
            return self.here().refuse("comparisons cannot be chained", "write \"a < b and b < c\"");
        }
        Ok(call(operator, vec![left, right]))
    }

    fn sum(&mut self) -> ParsedExpression<'a> {
        self.chain(&["+", "-"], Self::product)
    }

    fn product(&mut self) -> ParsedExpression<'a> {
        self.chain(&["*", "/", "//", "%"], Self::signed)
    }

    fn signed(&mut self) -> ParsedExpression<'a> {
        match self.operator(&["-", "+"])? {
            Some(sign) => Ok(call(sign, vec![self.signed()?])),
            None => self.power(),
        }
    }

    fn power(&mut self) -> ParsedExpression<'a> {
        let base = self.atom()?;
        if self.take(&["^"]).is_some() {
            return self.here().refuse("'^' has no meaning here", "write powers with \"**\"");
        }
        match self.operator(&["**"])? {
            Some(power) => Ok(call(power, vec![base, self.signed()?])),
            None => Ok(base),
        }
    }

    fn atom(&mut self) -> ParsedExpression<'a> {
        if self.operator(&["("])?.is_some() {
            let inner = self.expression()?;
            return self.close().map(|()| inner);
        }
        let form = if let Some(TokenKind::Number(number)) = self.peek().map(|token| token.kind) {
            self.take_if(|_| true);
            ExpressionKind::Number(number)
        } else if let Some(name) = self.word() {
            match self.operator(&["("])? {
                Some(_) => ExpressionKind::Call(name, self.arguments()?),
                None => ExpressionKind::Name(Name { name, index: self.index()? }),
            }
        } else {
            return self.expected("a value", "add a number or a name");
        };
        Ok(Expression { line: self.here().line, form })
    }

    fn arguments(&mut self) -> Result<Vec<Expression<'a>>> {
        let mut arguments = Vec::new();
        if self.take(&[")"]).is_some() {
            return Ok(arguments);
        }
        loop {
            arguments.push(self.expression()?);
            if self.take(&[","]).is_none() {
                return self.close().map(|()| arguments);
            }
        }
    }

    pub fn close(&mut self) -> Result<()> {
        match self.take(&[")"]) {
            Some(_) => Ok(()),
            None => self.expected("an operator or \")\"", "add one"),
        }
    }

    /// Operands joined from the left by any of these `operators`.
    fn chain(
        &mut self,
        operators: &[&str],
        operand: fn(&mut Self) -> ParsedExpression<'a>,
    ) -> ParsedExpression<'a> {
        let mut left = operand(self)?;
        while let Some(operator) = self.operator(operators)? {
            left = call(operator, vec![left, operand(self)?]);
        }
        Ok(left)
    }

    /// Takes the next token if it is one of these, and counts it.
    pub fn operator(&mut self, operators: &[&str]) -> Result<Option<&'a str>> {
        let Some(token) = self.take(operators) else { return Ok(None) };
        self.operators += 1;
        if self.operators > MOST_OPERATORS {
            let problem = format!("this has more than {MOST_OPERATORS} operators and brackets");
            return self.here().refuse(problem, "give names to some of its parts, in the equations");
        }
        Ok(Some(token.text))
    }
}

fn call<'a>(operator: &'a str, arguments: Vec<Expression<'a>>) -> Expression<'a> {
    Expression { line: arguments[0].line, form: ExpressionKind::Call(operator, arguments) }
}
